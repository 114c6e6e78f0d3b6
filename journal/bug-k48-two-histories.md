# K48. A lying coordinator forks its cell

**Found by** a review of what a liar can do. **Not mended,** and no code was tried.

**Why no design can, with majority quorums in an odd group.** A, B, C, D and E vote, and E lies. It sends one entry to A and B, and another to C and D, while messages between the pairs are slow.
A and B see exactly what they would if E were honest and C and D were down. Promise 4 says that they then commit. So do C and D. Signatures change nothing, since E signs both.
Two quorums must share two voters to share an honest one, which is four of five or six of nine. A traveller who departs in one history and stays in the other is doubled.
The halt is that of [K60](bug-k60-a-coordinators-powers.md).

**Not covered.**

- That it leaves no proof. Signed entries would convict the liar afterwards, and no peer ever emits `Note::Convicted`.
- That it works while all honest voters are in reach of each other. Followers could compare their logs, or wait briefly for one voter more, and so leave the liar only partitions.
- Even groups, whose majorities share two voters.
- That a player gets a crowd's lead by overstating its line. That could be measured.

**Test.** `liars::a_coordinator_cannot_have_two_histories_committed` is expected to fail. It needs no partition.
