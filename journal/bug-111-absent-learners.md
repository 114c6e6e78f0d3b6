# Bug 111: just after a start, absent learners kept a friend from a seat

**Found by** a tester of the fixes to votes, on real processes.

**How it showed.** Every group was one voter and eight absent learners. The voter restarted, and a friend without a seat came online. The friend got none for over 20 s, and the voter's goodbye froze the world.

**Cause.** For 20 s after a start no unheard member counts as lost, so that voters are not shed while a whole world starts. Recruiting went by the same count, and saw nine members and no vacancy.

**Fix.** A learner holds its seat against a recruit only while it is not down.

**Test.** `votes::absent_learners_keep_no_friend_from_a_seat_just_after_a_start`.

**Cost.** A learner that starts a few seconds after its coordinator may find that somebody has been recruited beside it.
