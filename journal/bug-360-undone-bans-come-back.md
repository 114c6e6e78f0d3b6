# Undone bans came back from a peer that was away

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** After `dismiss --undo` and a new appointment, a returning peer brought the old bans back to all.

**Cause.** An undo was only a key's absence from the latest order.

**Fix.** The founder signs that all which that key has dated before now is void (`lineages/bans/standing.rs`). It goes by date and not by the pages' serials, since a signer copies old rulings into new pages, and one that runs the old program begins again at zero.

**Cost.** One ruling for each undo. Peers of protocol 22 pass it on and do not heed it.

**Test.** `dismissals::undone_bans_stay_undone_…`. It failed before the fix. The tester's script and its control hold on real processes. `bans/histories.rs` gives peers random histories in any order, with gaps and restarts.

**Left.** The founder is exempt, so undone rulings can come back if their signer later becomes the founder.
