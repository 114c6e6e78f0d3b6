# A dismissal lost the bans that the founder had not fetched

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** Of a moderator's 1,000 bans, 680 to 1,000 were deleted at every peer.

**Cause.** The founder signed anew only what her peer held, and the order ended the originals.

**Fix.** Before a dismissal or a takeover the peer compares its pages with up to 16 contacts, the staff and the root's coordinator (`admission/ban_poll.rs`). It signs nothing while any of them has more. The command line asks again until the fetch is done. The copies are on disk before the order is offered.

**Cost.** A second or so; 4 s if one who is asked is silent; and the fetch. A peer that always claims to have more holds up a plain dismissal, though not `--undo`.

**Test.** `dismissals::a_dismissal_keeps_the_bans_that_were_made_while_…`. It failed before the fix. The tester's script and its control hold on real processes.

**Left.** A ruling that no peer in reach holds at the poll is lost. If it were taken later, a dismissed key could date new ones back.
