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

## More of them stay broken

| small worlds with a liar that did not recover | `f4146539` | `08810b50` |
| --- | --- | --- |
| The test's 30, from seed 1,700,000,000, where it allows 6 | 5 | **11** |
| The next 120 | 15, and one stuck transfer | **21** |

In all eleven a voter had lied among under five. Builds between the two had 5 to 7 of the 30, and not the same ones, so we found no single cause. Our guess was that a liar coordinates for longer now that cells change hands less.
The counts of lies in seven of the seeds do not bear that out.

One build between them panicked in seed 1,700,000,142. That was the liar itself: ballots for its forged request elected it before its last entry was on disk, and the `raft` crate asserts that this cannot be.
We did not try whether a liar's unasked ballot can do that to an honest candidate among three voters.
It can: that is [1011](bug-1011-an-unasked-ballot.md).

## What is void (built in `7e2c8d19`, and taken out again)

We traced the 32 of 150 that stayed broken at `9b006db6`, by the lies told and the alarms raised.

| what the liar had logged | worlds | effect |
| --- | --- | --- |
| An action that cannot be read | 15 | Every replica halts. |
| An obsolete login, which needs no signature | 4 with nothing else, and more beside other lies | The player is locked out for good. |
| An invented arrival, a border's last number, a false receipt or false news | the other 13 | An avatar is lost or cannot land. |

In all of them a voter had lied among under five, where followers vet nothing. We found no one regression, and did not look further for one.

| option | |
| --- | --- |
| Vet entries in smaller groups too | Not built. It waits on timers, and a lone voter or a pair has nobody to refuse. |
| Pass over the whole entry if an action in it cannot be read | Not built. A later release that can read the action would apply the rest, and the two would diverge. |
| Pass over only an unreadable action that lacks its player's signature | Not built. It would end the lab's lie, but a liar can sign its own nonsense. |
| **Judge by the cell's own rules, as the entry is applied** | Chosen (`peer/src/cell/void.rs`). It needs no timer, and refuses nothing that an honest coordinator logs. |

An obsolete command, an action that the cell's rules lack, and an entry that is no proposal now change nothing. That holds from a cell's first entry by this release on, so old logs replay as they did.
A replica still halts behind an order for rules that it lacks, and where its game has panicked. A follower among five that yields to a needed liar now takes such an entry, which ends the lasting halt of K60.

**Cost.** A game that adds an action and forgets its `since` used to halt the earlier release's replicas. They now pass the action over, and the voters' words and checkpoints show the difference, as for any other change of rules that names no version.

| small worlds with a liar that did not recover | before | after |
| --- | --- | --- |
| The test's 30 | 11 | 4 |
| The next 120 | 21 | 12 |

Of 60 fresh ones, from 1,700,051,000, three stayed broken, and two more had only a `forked` alarm at a border.

**What is left.** Fifteen of the sixteen had a false import in the liar's log, and the last a false receipt that the liar sent to another cell. Those are signed by a majority of the voters that they name, and under five nobody checks who those are.
That is [K55](bug-k55-small-groups.md). A bound on a border's numbers or on crossings would stop only the values that the lab's liar happens to choose, so we added none.

**`forked` at an honest peer,** as in seed 183, came in eleven of the 33 that we traced. In each the liar had logged an invented arrival or a last number, which gives a border two travellers under one number or a true one below its floor.
In seed 1,700,000,071 we saw that the border raised it, as a new coordinator took over. It is the only harm there, and the swarm counts it as an untruth. We did not trace the other ten.

## Why it went out again

A replica cannot tell a liar's nonsense from a saved action that was damaged before its checksum was made. A lone voter passed such an action over, raised no alarm, and went on saving on top of the hole.
`divergence::an_entry_that_cannot_be_read_is_not_skipped_…` showed it on a real peer. The author and a second reader (both models) had thought only of liars and of old logs, and no simulated story damages an entry in that way.

A right answer comes before recovery from a liar, so all of `7e2c8d19` was undone, and its four tests are expected failures again. **The counts are again those of "before":** 32 of 150, where `f4146539` had 20.
The half about obsolete commands does not have this fault, and could come back alone. It would mend four of the 32.
