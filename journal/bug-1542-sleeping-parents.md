# 1542. Nobody was told that dormant cells wait

**Found by** a tester, which is a model, on real processes.

**How it showed.** The founder had quit, and no friend's `status` or `doctor` said so, but for a moment after a sail.

**Cause.** Only a parent whose state was loaded was looked at, and parents sleep.

**Fix.** `status` reads a sleeping parent's state, without waking it, and remembers its keeper. To note the keeper as the cell falls asleep would miss a restart, and the entries that a follower has put off.

**Cost.** In a successor, the first `status` replays each hosted parent once. A parent is read again only if it has changed and its keeper is away. No message is sent.

**Tests.** `dormant_cells::a_friend_is_told_that_they_wait_for_the_founder_though_their_parents_sleep`.
