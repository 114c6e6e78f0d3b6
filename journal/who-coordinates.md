# Who coordinates: handovers that gain something

**The problem.** Among [40,000 real peers](where-the-time-goes.md) 1,300 cells a second changed hands, and the p99 outside the crowd was 1,288 ms. In a rush, two to five peers coordinated in turn.
All figures are from one run of one seed, and simulated with the light model of QUIC, unless they say otherwise.

## Why cells changed hands

We sorted each handover by the figures that it was made on. The world is `evening` with 150 peers and 750 cells, for its first 95 s.

| handovers | before, the first 40 s | the other 55 | after, the first 40 s | the other 55 |
| --- | --- | --- | --- | --- |
| An idle cell, by a line or a place that was not yet measured | 247 | 0 | 2 | 0 |
| An idle cell, for the queue of a cold start | 114 | 0 | 0 | 0 |
| An idle cell, for a better place | 175 | 51 | 14 | 16 |
| A cell with players, for any of those | 168 | 74 | 94 | 90 |
| A goodbye | 60 | 2 | 60 | 18 |

**So it was mostly a seeded world settling.** That is 1.2 handovers for each cell, and the large run had 1.1. Its first coordinators are elected before anybody has measured anything.

**Busy machines do not add handovers. They put them off.** With 0.04 of a core for each peer there were 574 in place of 891. Live, 120 peers on three crowded cores waited for one 46% of the time, and made 279.

**Wrong guess: that the handovers made the tail.** That live run had a p99 of 1,280 ms in two steps of ten seconds in which no cell was handed on for its place, and of 375 ms in a later one that had dozens.
The tail came with the wait for a core. So this mend saves work, and we do not expect it to bring back the 228 ms.

A successor's score now includes the error of its location, and the coordinator's own error adds to the margin. An idle cell ignores its coordinator's own queue, and moves only for 60 ms more.

| `worldwide`, 200 peers, 1,000 cells, 115 s | handovers of idle cells | `seen_ms` p50 / p99 | `cross_ms` mean / p50 |
| --- | --- | --- | --- |
| Before | 792 | 127 / 263 | 387 / 357 |
| **For 60 ms** | 256 | 127 / 261 | 388 / 358 |
| Never for their place | 30 | 126 / 261 | 414 / 375 |

An idle cell does need that one handover, away from a forwarder or another continent. A crossing waits for two commits there before anybody has stayed.

## One handover in a rush

The relief was the best of the first six or eight travellers. One line in ten is strong, so half of the time a better one came a second later, and took over when there were 200 players.
Each such handover stops the crowd for about 0.4 s, and that is all that a p99 of a minute allows.

- **The coordinator's partners are candidates too.** It has some forty, with fresh figures and open sessions. Such a bystander must check the invitation's claim first, which took up to 0.5 s.
  So the best three are forewarned at the third arrival within a second, and begin on that check then. The others count 15 ms worse.
- **A crowd's margin is 12 ms more, and 25 more again for a coordinator that was chosen for it,** unless the cell is full. In 734, fifty players had been moved from 20 Mbit/s to 4.6 for a gain of 8 ms.
- **A notice stands.** Another look had named another successor, and begun the notice again, three times in one story.
- **The coordinator's own disk counts.** No draft leaves until it has the entry, which took 37 ms on a disk of 25.
- **860:** a recruit for a crowd that had no room was invited again in every round, and nobody else was.
- **A line that is already suspected of a sag waits for no more probes** before it recruits. That had cost 0.15 s, and let six travellers in ahead of the relief.

At full size, on a trial merge with [the signposts](signposts.md), `rush` had a p50 of 164, 168 and **193** ms on seeds 8301 to 8303, a calm p99 of 222, 230 and **303**, and 1.09 to 1.22 handshakes an arrival.
The program before had 172, 246 and 1.44 on the first. A rush has since been taken for 1,500 players and not 1,000, since a well placed line of 10 Mbit/s could beat one of 17.

The parts were not measured apart. These smaller runs have the first two.

| | coordinators after the first | `calm_crowd_seen_ms` p50 / p99 | handshakes an arrival |
| --- | --- | --- | --- |
| `rush`: 480 of 600 peers, in 16 s | 2, then 1 | 143 / 302, then 147 / 200 | 1.54, then 1.36 |
| `world-fair`: 300 of 360, in 20 s | 3, then 1 | 257 / 646, then **283** / 510 | 1.17, then 1.21 |

**What it costs.** A first choice that is only fair is kept, as that median shows. And a bystander is about 0.2 s slower to take over than a traveller.
The story of sixty sailors allows each 2 s, and on five builds one of its four seeds took 2.02 to 2.09. It passes now, with little to spare.
A relief still loses 0.2 s to fetching one tiny chunk that the snapshot names and the invitation did not.

## A successor that has shown its processor

A peer learned of its limit only by coordinating or relaying, with a crowd waiting. It now *rehearses* (`net/rehearsal.rs`): for half a second it does the work of 3,500 datagrams a second, which is 0.1 s of a core.
A recruit for a crowd does so, a standby and a new relay. So does every follower when the coordinator meets its own limit, and the coordinator waits for their figures unless it cannot carry the crowd at all.

| what to rehearse with | |
| --- | --- |
| Padding to partners | 150 KB, and it lands on peers who are starved too. Not built. |
| Datagrams to its own socket | They cost a tenth of real ones. Not built. |
| **Signatures, made by the shell** | No packet. The simulator charges them as datagrams. |

Every player could rehearse on entering a crowd. In a lab that would be three cores during a rush, so only those who get a duty do.

In `busy-machines`, with 300 of 360 peers, the calm p99 went from 962 to 248 ms, and `saved_within_1s` from 0.953 to 0.996. That run also has the changes above.

**K20 is still open,** with 3 to 22% saved in its first ten seconds, where it had 37. All nine voters now know that they are starved, so the cell stays, and recruits a healthy player at once.
But that takes six of the coordinator's turns, and each lasts 1.5 s. It reads 300 datagrams a second while its players send 60 messages, so the rest are the transport's repeats and probes.

**Tried:** players send a late coordinator their requests only once. It gained nothing, since a link that is in doubt sends reliably anyway. The next step is a limit on all that the transport sends to a peer that is late.

## The small copies at the end

At `06d878c4`, which has other work of the same day too. They have 330 to 360 peers, a crowd of 300, and seed 1. `frenzy` has lines a third as fast.

| before, then after | `calm_crowd_seen_ms` p50 / p99 | `cross_ms.p99` | `saved_within_1s` | `crowd_failover_ms` |
| --- | --- | --- | --- | --- |
| `world-fair` | 257 / 646, then 261 / 466 | 3,888, then 2,768 | 0.989, then 0.994 | 789, then 743 |
| `household-festival` | 184 / 320, then **201** / 307 | 3,112, then 2,160 | 0.998, then 0.999 | 717, then 736 |
| `busy-machines` | 138 / 962, then 138 / 195 | 1,604, then 1,440 | 0.953, then **0.986** | |
| `frenzy` | 264 / 878, then **275** / 518 | 3,632, then 2,776 | 0.993, then 1.000 | |

In that `busy-machines` the starved coordinator was deposed within two seconds, and took itself for the coordinator for six more. Whether that is why some waited was not traced.

**861.** A heavy cell's first copy of an action is not acknowledged, and was repeated only after a second. In the story of nine sagged hosts one player of 191 had no answer within its second, most likely for that.
It is now repeated after 0.6 s, unless the cell is full.

## 734

Its late handover is gone, and it is still open. On seeds 1 to 4 the crowd's p99 is 325, 301, 292 and 414 ms, where the first two had 389 and 289.
After the first ten seconds it is 189 to 272 on all four. In those ten, entries wait behind what ten arrivals a second cost, and the fourth seed hands over with 49 players.

## 621

A new coordinator did not flee an upload for seven seconds, in case the queue was the crowd's own. It now needs only to have seen its line clear once, a second after the election and 2 ms more for each player.
Its last entries had also waited for the router's queue to drain, which another's upload never does, and the successor cannot stand without them. They now leave with the order.

## A full cell's share

The story of a cell that is offered three times too much fell to 1,508 actions, where it needs 1,521. The loop held the cell at 72% of its line, with waits of 5 ms, and the same line had just carried 78% with waits of 12. It now aims at 75%.
A crowd whose learners were catching up then fell below two thirds of that, with waits of 2 ms at its 57%. It now has 64%.

## An upload passed for a longer route

`homes::an_upload_that_lasts_five_minutes_…` failed with other timing. A delay was taken for a new route if half of its samples were level, and by our arithmetic an upload into a queue of 200 ms comes to just that.
It now takes two thirds, and the story passes. We did not trace it.

## One score

A lagging disk, a buried processor, an upload and an unfit coordinator each had a handover of their own. They now add to the coordinator's score, and one comparison follows. The rule that stopped after two limited coordinators is gone.
The rush's relief is still apart: it goes by a line that is only suspected, and ignores the other hosts, whose figures are stale. With the rehearsal it is more code, not less.

## A narrow root

A root fed as many leaves as its line allowed, at forty datagrams a second each. A relay that gets drafts is no later, so from 100 watchers the root now feeds its relays and four leaves.

| wide, then narrow | the root's children | `seen_ms` p50 / p99 | the busiest peer's packets a second |
| --- | --- | --- | --- |
| 175 players in one cell, seed 8401 | 36, then 12 | 172 / 248, then 163 / 244 | 2,218, then 1,468, which is a relay's |
| Seed 8402 | 36, then 10 | 150 / 188, then 146 / 182 | 2,113, then 1,471 |
| 50 behind routers, the last two steps of ten seconds | | p99 234 and 218, then **253 and 271** | |
| 480, under a root whose disk takes 25 ms | 39, then 18 | 147 / 200, then **158 / 214** | |

The last two rows are why it takes 100 watchers and a quick disk. A heavy cell sends no drafts, and keeps its leaves.
