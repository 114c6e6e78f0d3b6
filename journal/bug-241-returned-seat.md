# 241. A seat that a liar had returned made a false log first-hand (partly open)

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A former member gave a friend who had lost his log his old seat back, with a false log. He bore that out to the others, who dropped their true copies.
She could also have a false root disown the island at two friends (bug 222), and return their seats. They dismissed the third, who erased his replica.

**Cause.** A peer knew that it rested on a stranger's word only by what it had set aside, and a disowned log did not count.

**Fix.** An outdated replica, as every returned one is at first, bears nothing out, and its dismissals and its `Compatible` are secondhand.
A disowned log marks its members while another log runs in its very seat. An honest second birth draws new seats, so it marks nobody.

**Tests.** In `forgeries::`, `a_seat_that_was_taken_back_…`, `two_seats_that_were_taken_back_…` and `a_false_log_in_the_seat_of_a_disowned_one_…`.

**Cost.** Such a replica's word counts only once it is confirmed. Those who wait for it ask again.

**Open.** A peer that has lost its log has nothing by which to tell a false one. Once that is confirmed, by its owner's `vouch --accept-loss` or, by reading, by the liar as the other voter,
it speaks at first hand, and the true log is erased. A mark for the whole life of the seat would close this. It was not tried: honest friends who cannot bear each other out pile up
copies, and each then speaks at second hand for a week. Test: `forgeries::nor_once_it_has_been_confirmed_in_a_false_log`, expected to fail.

In the first scene, run again with real peers, the two others now keep the true log. But the island stays stopped: both are outdated disks, the third voter has no replica,
and `vouch --accept-loss` waits for all three. That has no test of its own.
