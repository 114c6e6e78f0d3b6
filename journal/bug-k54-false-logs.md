# K54. A voter gives a rebooted member a false log

**Found by** a review of what a liar can do. **Not mended,** and no code was tried. Most of it is an open bug.

**What no design with majority quorums can do.** A, C and E have saved an entry. C's disk goes back, A is away, and E hides the entry. B, C and D see a run in which it was never saved, and four of five must go on.
An old disk and a liar are two faults in a quorum that has one to spare.

**Not covered.** That is about hiding an entry, and the row is mostly about inventing one.

- A rebooted member takes the longest log that any voter offers, with its commit index. It could ask for a coordinator's mandate, or a second voter's word. It would need a way out for a true entry that only one answerer holds.
- A peer that has lost its replica takes one from any admitted friend. It could ask two, where two are online.
- A log of the first release has no certificates, and a false seat can have a true one's number. Neither follows from majorities.

**Test.** `liars::a_rebooted_member_takes_no_entries_from_a_follower_that_has_made_them_up` is expected to fail. It shows the first of those.
