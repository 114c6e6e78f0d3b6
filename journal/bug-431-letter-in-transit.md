# 431. A letter written between islands renamed its writer

**Found by** a tester (a model), on real processes.

**How it showed.** A friend's mailbox listed the writer as "A drifter", and `act letter Ada` found nobody.

**Cause.** The page took the name from the scene, which has no figure of a player who has departed. `act letter` did the same.

**Fix.** The page remembers the last name that it saw. A page that has seen none, and `act letter`, ask the peer.

**Cost.** None. In a large world the peer does not follow renames, so the name that it gives may be an earlier one.

**Test.** "a letter that is written between islands…" in `web/test/letters.test.ts`. Asking the peer has no test.
