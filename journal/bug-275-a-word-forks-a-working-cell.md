# 275. One `vouch --accept-loss` forked a cell whose true group was there

**Found by** a tester of bug 241's fixes, with unaltered peers on real processes.

**How it showed.** Three friends had been replaced by newcomers. One put an old folder back and accepted the loss, beside a second who was merely behind. Those two began a new era without what had been saved, even with the true group online.

**Cause.** Two. The third fix of bug 241 let the word count if every other voter had no replica, but a voter that was *removed* has none either. And a poll's answer voided the word only in groups of one or two, so three old disks could do the same, also before that fix.

**Fix.** That fix is undone, since the cell that it reopened had taken a liar to stop. A peer that hosts a later log now voids the word whatever the number of voters (`host/poll.rs`).

**Test.** In `newcomers::`, `a_loss_is_not_accepted_because_a_voter_who_was_removed_has_no_replica` (gone since `ef464858`) and `nor_by_three_old_disks_…`. Both fail without the fix.

**Cost.** A part of bug 241 is open again. Several old disks beside a friend who has a later copy may have to give the word twice.
