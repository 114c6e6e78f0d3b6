# 737. The alarm that a liar left behind was true

**How it showed.** In the swarm's seed 1700000023, a peer reported two histories of cell 0 in a world that seemed sound.

**Cause.** The liar coordinated another cell of at most three voters, and logged an arrival from cell 0 with the highest number there is. So few voters do not check that, which is [the limit of majorities](bug-k55-small-groups.md).
That cell then holds a past of cell 0 that never was, and takes no true arrival from it again. The next one raises the alarm. So the swarm was wrong to call the world sound, and a restart does not help.

**Change.** The seed's excuse is gone. The swarm accepts such an alarm only in a run with a liar, and only if the peer's disk has an arrival whose number the source has never given out.

**Not built.** A check of the number alone would stop this lie and not the next, since true numbers can leap.
