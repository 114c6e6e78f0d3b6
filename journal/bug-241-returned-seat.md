# 241. A seat that a liar had returned made a false log first-hand

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A former member gave a friend who had lost his log his old seat back, with a false log. He bore that out to the others, who dropped their true copies.
She could also have a false root disown the island at two friends (bug 222), and return their seats. They dismissed the third, who erased his replica.

**Cause.** A peer knew that it rested on a stranger's word only by what it had set aside, and a disowned log did not count.

**Fix.** An outdated replica, as every returned one is at first, bears nothing out, and its dismissals and its `Compatible` are secondhand.
A disowned log marks its members while another log runs in its very seat. An honest second birth draws new seats, so it marks nobody.

**Tests.** In `forgeries::`, `a_seat_that_was_taken_back_…`, `two_seats_that_were_taken_back_…` and `a_false_log_in_the_seat_of_a_disowned_one_…`.

**Cost.** Such a replica's word counts only once it is confirmed. Those who wait for it ask again.

**Second fix.** A peer that has lost its log has nothing by which to tell a false one. Once that was confirmed, by its owner's `vouch --accept-loss` or by the liar as the other voter,
it spoke at first hand, and the true log was erased. Now the peer notes on disk that the seat was returned. Such a seat never bears anything out, and for a week all that it says is secondhand, except to later recruits.
Test: `forgeries::nor_once_it_has_been_confirmed_in_a_false_log` (gone since `4d398a33`). After an honest return the fellows keep a copy that nobody may bear out, and a member whom only that seat dismisses stays an orphan until it finds its group.

**A third fix was undone.** Where the two others keep the true log, the island stays stopped: both are outdated disks, the third voter has no replica, and `vouch --accept-loss` waits for all three.
We let that word count once a majority had answered and every other voter had said that it had no replica. That forked honest worlds ([275](bug-275-a-word-forks-a-working-cell.md)).
`refutations::two_outdated_voters_go_on_without_a_third_that_has_no_replica` (gone since `ef464858`) is expected to fail.

**Open.** A host that first meets such a seat after that week takes its word at first hand. A mark for the life of the seat would leave an honest peer unable to dismiss anybody for good.
`forgeries::nor_does_it_speak_at_first_hand_a_week_later` (gone since `4d398a33`) is expected to fail.

**Since then.** Certificates have mended both: `forgeries::nor_does_it_a_week_later` and `two_voters_who_were_lied_to_go_on_…` pass.
