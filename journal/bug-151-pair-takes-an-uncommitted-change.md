# Bug 151: a rebooted one of two took a change that kept it from confirming the other

**Found by** the swarm, seed 1000401027.

**How it showed.** One of two voters logged the other's demotion, which never arrived, and later came back with an old disk. The other had only rebooted. The cell waited for its owner, with both online.

**The cause.** That the other lacks a change shows it not to be in force. But an unconfirmed member took any longer log, from the old disk or from a learner. It then had the change, and the old disk might have voted alone.

**The fix.** One of a settled pair against whose disk nothing is known ignores an answer that adds only uncommitted entries, unless it is from a voter who is a witness (`is_better_unheard`). To the restart rule that is an answer which
never came. An answer that shows a committed entry to be missing is taken as before.

**The test.** `restarts::a_rebooted_one_of_two_confirms_a_copy_that_alone_has_logged_its_demotion`.

**The cost.** When both have rebooted, the one with the shorter log fetches the other's only after that has polled.
