# 196. A friend who had the only vote in a history that was given up took the new era

**Found by** a tester of the fixes of bugs 170 and 171, on real processes. It came with the eras: `ac880b5` does not have it.

**How it showed.** Ann accepted a loss, in whose end Bo had been the last to leave. When he came back the two deposed each other five times a second. After a restart her folder was called outdated, and she was served the history that she had given up.

**Cause.** An append that follows an entry which the member lacks shows no fork, and Raft takes its epoch all the same. So Bo elected himself in Ann's era, and all that goes by eras took his log for the later. Routes also preferred his roster, which had the higher index.

**Fix.** A member takes a later era only from an image, which is checked against its whole log, or from a canvass. To an append or a heartbeat it answers that it needs an image. Appends of an earlier era are dropped, and so is any hint of an earlier era than the peer's own replica (`env/eras.rs`).

**Test.** `given_up::a_friend_who_had_the_only_vote_in_the_lost_end_does_not_take_the_new_era` (gone since `ef464858`).

**Cost.** One image for each member after a loss has been accepted.

**A tester of this fix** found a gap, and a freeze that it had brought. Both are mended.

- Of five or more voters, an absent one may hold the lost end and still be canvassed. A member now takes no era from a candidate that has no vote in its own roster. And a log of a later era knows a position
  of an earlier one for another history's, even if it does not yet know its own entries to be committed (`the_only_voter_of_the_lost_end_takes_no_era_from_a_canvass` (gone since `ef464858`)).
- Two who had accepted a loss, and were too few to elect, shut out a voter with the current log. Answers carry their epoch again, and appends are judged by the era of the log
  (`a_loss_that_too_few_have_accepted_does_not_shut_out_the_current_log` (gone since `ef464858`)).

[Bug 207](bug-207-an-epoch-carries-the-era.md) found more ways in, and put one rule in the place of these.
