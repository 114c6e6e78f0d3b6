# K56. Worlds with one liar that do not recover (open, traced in part)

**Found by** the swarm. Its first two seeds have changed since, so we ran 300 from 700000000 at `b8c097a1`. Eleven failed. A peer now logs each change of voters.
The counts below come from replays with that line and a few other changes, in which 700000170, 700000183 and 700000218 ended otherwise, and 700000059 passed.

| seed 700000… | how it ended | voters | what we saw |
| --- | --- | --- | --- |
| 059 | A player is locked out | 3 or 4 | The liar logged a command of the first release just before. |
| 096 | A traveller never lands | 1 to 4 in both cells | The liar coordinated both, and logged false receipts and news. |
| 228 | Replicas halt | 4 | The liar promoted a fifth voter and then sent nothing. So the others seem still to have had four, and no guard, when its unreadable entry came. |
| 286 | Replicas halt | 4 | An unreadable entry. |
| 123 | A cell never resumes | **8** | Voters were wiped or rebooted just as the liar logged an unreadable entry. The rest need its vote, elect it for its longer log, and never take that log. |
| 046, 068 | The lab panicked | **7 or more** | Followers doubted the promotion of a made-up key while others restarted, and it got its vote all the same. We did not find which voter took it first. |
| 268 | The lab panicked | not counted | The same panic. |
| 218 | Replicas halt | about 5, falling | Nobody doubted an unreadable entry. |
| 170 | A false alarm, or a fork | not counted | The liar itself raised `forked`. Untraced. |
| 183 | The same | not counted | An honest peer raised `forked` during a handover. **Untraced.** |

**Fixed:** only the lab, which could not number a made-up key. Seeds 046, 068 and 268 now pass.

**What is left.** Under five voters nothing is promised, yet the swarm demands recovery there. Seed 123 is a cell that needs its liar: the others cannot tell that from a voter with saved entries that they lack.
They could take an unreadable entry as an empty one, under later rules. That was not attempted. `a_cell_that_has_come_to_need_a_liar_resumes_once_that_has_stopped_lying` is expected to fail.
