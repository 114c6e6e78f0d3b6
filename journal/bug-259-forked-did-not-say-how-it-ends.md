# 259. The alarm `forked` did not say how it ends

**Found by** a tester, in the scene of [bug 246](bug-246-held-log-hides-an-accepted-loss.md).

**How it showed.** Both friends played in the history that went on. Both still had the alarm, which said that this settles it, and then told them to choose a history.

**Cause.** An alarm stays until the peer next starts. That is promised, and meant: the friend may not have heard that an evening was given up, and a peer cannot know that nobody else has the lost end. But the text did not say so.

**Fix.** It says that after an accepted loss a restart clears it.

**Test.** `newcomers::the_alarm_about_a_loss_that_is_settled_says_to_restart_and_is_gone_after_that` (gone since `ef464858`).

**Cost.** None.
