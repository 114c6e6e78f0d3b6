# Scenes for nine open bugs that had no test

Each is now an expected failure. None is mended. Where a bug shows only on some seeds, its story goes through several and ends at the first, so that a shift in timing does not hide it.

| bug | the scene | what it showed |
| --- | --- | --- |
| 483 | Five quit beside a stayer with time for 70 to 100 datagrams a second. At 150 it no longer showed, on seeds 1, 2 and 8. | 216 and 201 of 216 cells wait at 70 and 80. At 100, none and 211 on two seeds. **On the second of those, quitting five seconds apart left 211 too.** |
| 573 | Two voters commit a promotion, and the coordinator dies before the news leaves. | The other two wait until it is back. The restart rule counts on a pair needing each other, so a mend needs a new rule and its model. |
| 723 | 81 players sail within a second or two to hosts with 1 Mbit/s. | A strong coordinator after 3.1 to 4.4 s. Of the 81, 0, 1, 10 and 64 were refused, in four runs. |
| 724 | Ten peers start, with round trips of 600 ms. | The last cell had its first coordinator after 5.2, 11.7, 12.1, 12.2 and 15.4 s, on seeds 1 to 5. A failover takes about 2.5 s or about 5. A campaign is given 0.5 to 1 s, and takes two round trips: that is the likely cause. |
| 733 | [Eight write 16 KB a second on 500 kbit/s](bug-732-a-saved-action-goes-unanswered.md#733-a-long-action-that-leaves-late). | Writings end `unknown`. |
| 770 | [An eighth of the keys is outgrown](bug-770-outgrown-parent.md#a-story). | First sails are refused. |
| 771 | Sixteen peers behind routers, with cells of 2 MB. Two die, and the lines of two open peers sag. | Of about 290 actions, 22 and 14 were refused with `no_majority`, on two seeds, all behind symmetric routers. On the first, none was without the deaths, and none without the sags. |
| K31 | Thirty peers on 0.006 of a core each lose a coordinator. | The failover took 22 and 18 s, on two seeds. |
| K63 | Two true copies of a cell, and an older state under a higher index. | The successor has the false one. |

**771 needs a forwarder.** Sags drawn at random, as at dusk, showed it in one run of six. In that trace a player behind a symmetric router reached her coordinator through a forwarder, and got no view for over 25 s.
