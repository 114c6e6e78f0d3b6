# 209. An era was drawn hours ahead of the date

**Found by** a tester, on real processes.

**How it showed.** Several owners accepted a loss in the same second, and the era was nine hours ahead. Another loss from that backup within those hours, on a machine with a true clock, would have passed for the earlier.

**Cause.** An owner who had heard of a friend's era of that second took the clock for wrong, and leapt by up to 100,000 seconds.

**Fix.** The leap is no longer than the clock is behind.

**Test.** The group's `eras::owners_who_accept_a_loss_in_the_same_second_begin_an_era_of_about_that_date` (gone since `ef464858`).

**Cost.** Two losses on machines whose clocks are both a few seconds behind one known era are likelier to draw the same.
