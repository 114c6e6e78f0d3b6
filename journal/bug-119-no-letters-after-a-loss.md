# Bug 119: after `--accept-loss` a friend could not read its letters

**Found by** a tester of the clients, on real processes. It came with the fixes of bugs 57 and 58.

**How it showed.** In a healthy cell `letters` said that the hosts did not answer, also after a restart.

**Cause.** The count of proposals that had been shown of the lost history was carried into the new run, where nothing could overrule it.

**Fix.** What was shown in an earlier era does not bind a later one, and a run's record is kept apart from earlier runs'.

**Test.** `shown::tests::what_was_shown_of_a_history_that_was_given_up_does_not_hold_up_the_next`, which was seen to fail when eras are not compared.
The tester's script failed before it and passes after.

**Cost.** None.
