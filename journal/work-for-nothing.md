# Work for nothing: moves, probes and repairs on busy machines

**The problem.** [Among 40,000 real peers](where-the-time-goes.md) the mean peer sent 157 packets a second, and 1.65 bytes were copied for each that was lost. Starved worlds refused their players, and a storm cost 2.7 times the usual packets.

All figures are simulated with the model of QUIC, and are one run of one seed. Starved worlds are chaotic, so small differences between them show nothing.
The example `census` counted messages, and traces gave the reasons.

## The 157 packets

Copies explain most of them. That run lost about 3,200 peers with 45 cells of 2 MB each, and 1.65 times that is 51 full datagrams a second from every peer. Four hundred simulated peers at rest show why it was 1.65:

| | packets a second | copied for each byte lost | recruits for moves | `seen_ms.p50` | saved within 1 s | needless elections |
| --- | --- | --- | --- | --- | --- | --- |
| With all the processor time that they want | 98 | 1.16 | 162 | 79 | 100% | 0 |
| With 0.025 of a core, twice what they need | 159 | 2.80 | 1,965 | 452 | 82% | 1 |
| The same, with all that is below | 125 | 1.61 | 180, in a build before | 192 | 97% | **42** |

- **Groups moved by noise.** A wait for the processor lengthens round trips, and locations were out by 15 ms and more. The best five of thirty blurred candidates always beat the voters.
  The copies then made the processors busier. A move must now gain six times the typical error. That is 8 ms, as before, while locations are good, and an ocean still counts.
- **Copies ran at the speed of the line,** which is 700 datagrams a second, and starved peers who had time enough for play. They are now paced by the processor's measured limit, and a recruit with ten seconds of such work says that it is busy.
  Among 250 such peers, with the moves mended, pacing took `seen_ms.p50` from 276 to 115. But that first pace was one for asking and serving, so a peer that asked never served, and repairs all but stopped.
  With one pace for each, thirty peers on 0.02 of a core save in 280 ms while they repair, against 385 with none of these changes.

**The needless elections are a cost.** Peers that were starved all the time were borne with. Now they are punctual until a copy begins, and a standby takes that first stall for a death.
Repairs in that world still take over a minute.

**`removed_member_returned` was no wrong verdict.** A coordinator told a member of its removal before any other voter knew. One word is not enough, so the member asked all eight, and each counted it.
Every goodbye and every move did that. The coordinator of seven or more now waits a round trip, until it can speak for two.

## Starved peers

Sixty peers have 0.006 of a core for a minute, which is under half of what they need. Half way, a twentieth die.

| what one sent, a second | before | after | why |
| --- | --- | --- | --- |
| Padding and marks of bandwidth probes | 14.3 | 1.3 | A starved helper reads both marks in one turn, so the line seems endless and the next burst is longer. |
| Probes of coordinators, heartbeats and their answers | 18.8 | 1.3 | Each turn that was a second late passed for a pause, and had all 45 groups probed. And timeouts grew with slow disks and lines, but not with starvation. |
| Actions | 1.7 | 1.1 | They were repeated after a second, and sent twice each time. |

| | `seen_ms.p50` | refused or unanswered, of 5,500 |
| --- | --- | --- |
| Before | 3,448 | 562 |
| The three rows above, and single seats left empty | 1,316 | 348 |
| Only the empty seats | 3,336 | 599 |

A later build gave a median of 1,384. With one change taken out of it, that was 2,384 for the bandwidth probes, 1,680 for the timeouts, 1,428 for the pauses, 1,420 for the empty seats and 1,316 for the second copies.
So the last three gain nothing that one run can show. They stay because the census shows the packets that they save.

A verdict now also allows for the forwarder between two peers. In K33's scene that took the wrong verdicts from 151 to 84.

### Tried, and not kept

| | result |
| --- | --- |
| Patience by the longest recent lapse, and not by all the time lost | Failovers took 5 s and not 13. But live peers were convicted, and K20's crowd saved 43% and not 63%. |
| No verdict put off for a starved peer's having "just woken" | Failovers were no quicker, and six runs of seven had needless elections. K33's story passed once, by luck. |
| A starved coordinator of few spaces its entries | No gain. Its turns are seconds apart already. |
| Bundles for any peer with 64 cells whose processor has met its limit | No gain in three stories. |
| No lookup for a birth among ten to twenty peers who are all known to run | Nine of K83's sixteen first sails were saved, and not five. That is one seed, and mends nothing. |

## A storm

A twentieth of 120 peers die, with cells of 200 KB. Each repair cost about 445 datagrams:

| | datagrams |
| --- | --- |
| Chunks | 165 |
| Appends and their answers, in nine rounds | 160 |
| Bare acknowledgments | 45 |
| Polls, witnesses, the recruit's check of its clock, and lookups | 45 |
| Alarms, and pings and dials to the dead | 30 |

**The aim of 1.5 times cannot be met.** The chunks alone take a peer from 50 packets a second to 89, and cells of 2 MB have ten times as many.

- **Kept: news of an admission, or of a dead learner's removal, rides on the next entry.** That is two rounds fewer. It saved only 15 datagrams a repair, or 2% of the storm, since one peer's repairs share packets.
- **Bug 880: the acknowledgment of a snapshot was sent once,** like any follower's in a large group. If it was lost, the repair waited eight seconds. That is the likely cause of [the tail that was not traced](repairs-at-night.md).
- **Not built: bundles for repairs.** With 45 cells a peer, two partners share about one repair, and each bundle is answered.
- **Not built: the admission as the roll call.** It would save one more round, and let half of a group go ahead with the learner for twice as long as now.

## Leavers who ask each other without end

**Bug 881,** found while tracing [483](bug-483-friends-quit-together.md), whose story then failed on three seeds of five. Each of five leavers sent 45 queries a second, and the busy stayer 17, of the 150 datagrams that it had time for.
A contact that returns to the routing table earns two retries of other absent ones. But a leaver is taken out again as soon as it has answered, so every answer earned two more queries. A contact now earns them once in a round of upkeep.

The story then passed on eight seeds of nine. On seed 8 all 216 cells wait.

**Wrong guess:** that the leavers gave up too soon. A minute's patience for a stayer who says that it is starved changed nothing.

## Checks

Reduced scenarios, on seed 8801, with 100 to 120 timed seconds. `storm` had 200 peers, of whom a twenty-fifth left, `night` 60, `trough` 40, `blackout` 100 and `shared-line` 150. All met their lines, but that `trough` had no failover to time.
Their `repair_s.p99` were 20, 39, 60, 75 and 27. Durability was not measured again. Where no processor is short, repairs begin and end as before.

| | before | after |
| --- | --- | --- |
| Sixty peers start on 0.01 of a core each: `seen_ms.p50` | 2,640 | 1,012 |
| Saved within a second, and saved at all | 9%, 89% | 49%, 90% |
| `busy-machines` at 200 peers, without its crowd: `repair_s.p99` | 14 | 17 |
| Its `seen_ms.p99` | 566 | **820** |
| Its refusals, and needless elections | 2, 4 | **10**, 0 |

## What is left

- **K31.** A failover among peers that are all starved takes 15 to 50 s. They raise no alarms, so each voter finds the death by itself, with two seconds for each step.
  The busiest coordinators have turns of two seconds, and their players wait.
- **K33** has two causes. Forwarders that have just become starved make hidden peers look dead. And a peer that returns from a cut has each of its ninety stale replicas ask eight members, ahead of its player.
- **771.** In one case at dusk a player had arrived, and her coordinator was well and answered pings. Yet none of its views reached her for 25 s, and then all came at once.
  So the wait is in `link`. Our guess is that a session through a forwarder sinks to the class of the copy that it also carries.

## A suspect is buried by those who check on it (882)

`starved::copies_leave_time_for_play…` failed once the round's branches were merged: 30 peers on 0.02 core each were not whole within 150 s.
Every half minute a living peer was removed from some 25 groups. My first guess was a copy at full speed after the dared rate had grown. It was wrong:
a cap of three times the limit changed nothing, and the trace of the victim shows no chunk. One answer came 3 ms too late, an alarm had 25 partners probe
at once, and its turns grew to 0.3, 0.45 and 1.9 s. It had been punctual until then, so its card told of no lost time. But the card does tell its limit of datagrams.
So each step of an inquiry now also waits for as long as that limit takes for four datagrams a partner. A peer without a limit is judged as soon as ever.

One death in that scene, simulated, old against new on the same program:

| Seed | Seats of the living removed | Whole after (s) | The dead one out of all groups after (s) |
|---|---|---|---|
| 881 | 23, 0 | 125, 70 | 13, 7 |
| 882 | 80, 1 | neither in 170 | 9, 11 |
| 883 | 23, 7 | 143, 99 | 6, 9 |
| 884 | 35, 0 | 146, 107 | 6, 6 |
| 885 | 0, 0 | 71, 92 | 15, 9 |

Seed 882 is not traced. This may be the cause of the 42 needless elections among 400 such peers, which I have not run again.

462's story with 20 actions a second got its ninth voter in time by chance: with 19, 21 and 25 it does too, after 165 to 260 s of the run, and with 22 it has six at the end.
It now asks the same of three rates.
