# Bug 137: an original folder with an earlier seat froze a pair whose other voter it had never met

**Found by** a tester, on real processes, while attacking the fix of bug [109](bug-109-folder-from-an-earlier-seat.md).

**How it showed.** Bo moved his folder, was given new seats, and came to vote with Cy. Then he went back to the original. Both were online and Cy had everything,
but nothing was saved until a member of the old group came.

**Cause.** A stranger to the old replica could return a seat only if the disk was in doubt. An original passes the guard, and a learner never polls.

**Fix.** A stranger is also heard once the replica has had no coordinator for 30 s, as it is when it tells an orphan that the group has gone on. The old replica is set aside, not erased.

That first fix heard any admitted peer whenever fewer than nine were online. Among a few friends that is no new power: they believe everybody who is admitted, and at `ac880b5` such a peer's word had the
same replica erased. But a world that has only shrunk asks for witnesses. So a stranger to a replica now needs the same proof here as for everything else that it says of a cell.

**Tests.** `old_folders::one_of_two_voters_gets_its_seats_back_from_a_stranger_to_its_original_folder` and `so_it_does_in_a_world_that_has_shrunk`;
`outsiders::a_peer_without_a_seat_is_not_asked_for_a_later_one_in_a_world_that_has_shrunk`.

**Cost.** Such a pair waits for those 30 s, and in a world that has shrunk also for two lookups.
