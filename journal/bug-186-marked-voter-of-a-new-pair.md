# Bug 186: a voter that had only crashed waited as if it had rebooted

**Found by** the swarm, seed 1000800134: one small world in some 5,000.

**How it showed.** One of three voters crashed just as they became two. The other two undid that change, and one of them then lost its disk. The first came back with its mark, and the bare majority waited. `status` gave no cause.

**The cause.** One of a pair polls even with a mark, since it may be the original of a moved folder ([99](bug-99-original-that-did-not-vote-alone.md)). If somebody knows of a later entry its mark counts for nothing, and
it needs both other voters to confirm it.

**Not mended.** In an unsettled pair a later entry may be the others' own work or a copy's. The lives might tell them apart, but that changes the restart rule where a mistake forks a cell, and has not been put to the model.

**What to do.** Bring the third voter back, if it has its disk. We know of no other way out but a new world from the copies.

**The test.** `votes::so_it_does_if_its_poll_shows_what_it_has_missed` is expected to fail.
