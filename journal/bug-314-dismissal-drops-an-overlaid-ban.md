# A dismissal dropped a ban on which another had ruled since

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** Mo and Max both banned Bo. After `dismiss MO` and `dismiss MAX --undo`, Bo played.

**Cause.** Only the rulings that held just then were copied.

**Fix.** `Bans::adopt` copies every ruling of that signer, with its date. Takeovers use it too.

**Cost.** The founder's pages hold more.

**Test.** `dismissals::a_dismissal_keeps_a_ban_on_which_…`. It failed before the fix. The tester's script and its control hold on real processes. `bans/histories.rs` checks in random histories that no dismissal or takeover changes who is banned.

**Left.** A signer has one ruling on a key. If the founder has her own, the two are merged, and a ban that a third has lifted does not come back when that one is undone.
