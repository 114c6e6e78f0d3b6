# A crowd's processor, and its majority

All figures are simulated, with the light model of QUIC, from seed 1 and one run each.

## The processor

**The problem.** With 900 live players on a machine that did not keep up, over 1% of sightings never came. The simulator takes no time to compute, so we profiled it while 900 players gathered and acted once a second.

The coordinators' own code, in all cells together, took about an eighth of a core. That leaves out the links and applying committed entries. Two fifths of it was checking signatures, and a sixth was encoding the view for each batch's digest.
The tree hardly showed. Nothing large grew with the square of the crowd. But two things came in one turn, in which the peer answers nobody:

- **The state that is kept ahead, for signing exports,** caught up only at the next departure, which may be thousands of actions later. One such turn took about 100 ms. In a crowd it now follows each applied entry.
- **A follower that applied past a checkpoint's index** replayed the whole log to get back there. It now takes the draft in passing. We found this by reading. A call that arrives after later entries were applied still costs a replay.

Neither was profiled again, nor run live.

## A quick majority: built and dropped

**The problem.** In `world-fair` a commit took about 130 ms of the median. A crowd's four strong voters are chosen as successors, so some were an ocean apart, and one had a disk of 60 ms.

`db7b0c0f` counts a follower's round trip and disk in the cost of a strong seat, and recruits a fifth voter if that shortens commits by 15 ms.
The short fair is `world-fair` at 1,000 peers, with the death at 110 s and the end at 130.

| `crowd_seen_ms` p50 / p99 | without | with |
| --- | --- | --- |
| The short fair | 358 / 1,168 | 332 / 948 |
| its last ten seconds | 376 / 652 | 321 / 574 |
| `frenzy` | [194 / 291](forged-entries.md#bringing-frenzy-back) | 196 / **329** |
| its first ten seconds | 210 / 572 | 309 / 614 |

It gains where distances are long, but the fair still missed, and `frenzy` went over its line. Its first ten seconds were worse, for a reason that we did not find, and the fifth recruit took eight seconds to catch up under a heavy load.

**What failed on the way.** Players who host nothing have old figures for their disks. Where all disks had become slow, the first version recruited every two seconds without end. The commit has a doubling pause, which the fair's run lacked.

`75d10229` was dropped with it, unmeasured. After a death, a repair and the search for a strong voter each recruit one, and the successor sends two snapshots where one would do.

## What is left

- **The fair's rush.** Its relief took over after 3.8 s, behind half a second of queue on the weak coordinator's line, and some seventy arrivals took over 2 s. A few in a hundred of the later ones do too. Either alone is about as much as `cross_ms.p99` allows, or more.
- **Its failover.** The successor's root grows from about 30 children to 40 within three seconds, while a thousand commands wait. Holding it at the width that it inherited has not been tried.
- **`poor-lines` turns on one moment.** Two peers leave 306 s in, as the crowd goes home. In two runs one voter's downlink then had 300 to 500 ms of queue, the crowd's requests went to a new coordinator, and some watchers waited up to three more seconds to be fed by it.
  `others_seen_ms.p99` was 566 and 608. A third run, in which another voter coordinated and kept the cell, had 268 and met every line.
  **Wrong guess:** that it would be enough for a large crowd's coordinator to turn down polls for new seats. The run with 608 did that. We have not seen what fills that downlink.
