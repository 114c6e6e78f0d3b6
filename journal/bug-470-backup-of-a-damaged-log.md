# `backup` of a stopped folder with a damaged log wrote nothing

Found by a tester, which is a model.

**How it showed.** After one damaged byte it exited 1, unless the peer had since started and set the log aside.

**Cause.** It opened the folder strictly, and salvaged only the logs that were set aside.

**Fix.** It uses `Source::salvage`, as `refound` does. So does a friend's offer.

**Failed attempt.** At first that also replaced a sound backup, which an existing test forbids. It now asks for another name.

**Test.** `losses::a_damaged_log_that_no_start_has_set_aside_is_backed_up_as_far_as_it_can_be_read`, which failed before.
