# A player never found her avatar, whose source had frozen

**Found by** the swarm, with seed 2027183115, at `1e4cb48e`.

**How it showed.** A player crossed from cell 3 to cell 0, and her peer lost power 1.3 s later. The avatar landed, and cell 3 lost its majority for good. Her peer went on asking cell 3.

**Cause.** It is the source that tells the home where an avatar has gone. If it freezes first, nothing that runs leads to the avatar. A story showed that this was still so.

**Fix.** A member of a frozen cell tells a player where its log says that her avatar went. Her peer asks there too, and moves only if that cell has the avatar.

The first attempt gave the committed lead, as [a frozen home does](bug-346-frozen-home-locks-a-player-out.md). The story still failed. A lead from the uncommitted end of the log mends it, and must not be followed, since it may be dropped.

**Cost.** One more kind of answer. A frozen cell's replica wakes for any peer that doubts it, and not only for those whose home it is. If no member of the source runs, she still waits.

**Test.** `frozen_homes::so_does_one_whose_last_island_froze_before_it_had_told_her_home`, which failed before.
