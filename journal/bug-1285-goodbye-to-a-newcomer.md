# 1285. A goodbye gave up before a newcomer had the cells

**Found by** a tester (a model), in plain use: Ann has 250 islands, Bo joins, and Ann quits. In 14 worlds of 29 her goodbye gave up, and left some 160 cells with no host.

**Cause.** In a tiny world a friend's invitations need no proof. A peer in its first run took its world for tiny only while it was joined to the overlay, and it stopped being so when its only contact said goodbye.
From then on it took 16 invitations at a time, each after two lookups. If that took over 12 s, the goodbye saw no progress.

**Fix.** What a peer has learned of its world's size does not lapse when a friend leaves: `Overlay::has_ever_joined`.

**Left.** The newcomer takes about nine cells a second in the simulator: 250 in 26 s, 700 in 79 s, and 2,500 in 305 s. The goodbye lasts that long, and leaves nothing behind.

**Test.** `many_cells::a_founder_who_quits_hands_every_cell_to_a_friend_who_has_only_just_joined`. Without the fix, the goodbye over 250 cells had not ended after 51 s.
