# Signposts: a rush among strangers

**The problem (723).** Among 40,000 real peers a rush [filled its cell's first hosts' lines for 70 s](where-the-time-goes.md#the-rush). The cause was known only by reading.

All figures are simulated, with the light model of QUIC, and with a trace of bytes by kind and of each dial's cause that was not kept. The worlds have one cell of 500 KB a peer, and others act once in ten seconds.

| world | peers | the rush | its hosts' uplink |
| --- | --- | --- | --- |
| *small* | 1,000 | 450 in 15 s | 2 Mbit/s |
| *thin* | 1,000 | 450 in 10 s | 1 Mbit/s |
| *half* | 800, three in four hidden, 5% of all links cut | 300 in 10 s, who all leave in 5 s | 2 Mbit/s |

## What the trace showed

*Thin* collapses as the real world did, in three core-minutes. For 14 s the hosts sent all that their lines took, and lookups waited 3 to 7 s there.

| a follower's first 15 s | KB |
| --- | --- |
| Answers to lookups | 560 |
| Lineages that go with them | 300 |
| Answers as a witness | 220 |
| Chunks for the strong recruit, who waited for them | 200 |

Six hosts were each dialled over 2,100 times. Of the dials to coordinators 5,320 were scouts, 2,060 were questions that had been acknowledged late or followed one, and 1,040 were travellers who had not been let in.
So the reading was right, and missed two things: travellers call a coordinator that is about to hand over, and one who has waited two seconds for its view dials all nine voters.

## The design

| chosen | in place of | why |
| --- | --- | --- |
| Any peer that is often asked becomes a signpost | Spreading lookups over the nearest twenty | That divides the load by a constant. Signposts move outward until each gets a few questions a second. |
| Its word is hearsay | Witnesses' signed statements, which anybody could pass on | They would need a wall clock to be fresh, and two lineages in each answer. |
| Only a destination's first lookup takes directions | Every lookup | Belief in a lone witness rests on who was not found. Homes and parents would lose a round trip. |
| A question that others could answer is dropped, if any exchange has lately worked. A peer in demand never dials back | Longer timeouts | Any timeout is too short for some line. |
| Another voter is the go-between | A scout | It has the session already. |

None of the rivals was built.

## What each step gained

One seed, each on top of the last. The parts of a row were not measured apart.

| refused; handshakes an arrival; seconds until a strong coordinator | *small* | *thin* |
| --- | --- | --- |
| Before | 0; 2.0; 2.2 | 70%; 19; 14.5 |
| Signposts, go-betweens, and no dials for late questions | **7%; 2.4; 4.5** | 63%; 2.7; 10.9 |
| Acknowledgments in the first lane. Followers as witnesses. Directions from a former coordinator | 0; 1.6; 1.8 | 21%; 1.3; 5.3 |

**Wrong guess:** that short answers would make the first lane needless. An offer waits for its exchange's first acknowledgment, which went with the events, behind the log.
So offers reached the coordinator three seconds late, and it did not know of the rush. Until then the dials for late questions had carried them.

Three more changes came together, and were not measured apart. Followers endorse in proportion to their spare uplink: in *thin* one with a full line had held arrivals up for 0.6 to 2 s.
A traveller who waits for a crowded cell's view asks one voter and not nine. And an offer says when its source gives up, so that a successor serves the oldest first.

**Tried and dropped:** a host measures its line as soon as it becomes a signpost. Among 400 peers on 1 Mbit/s, one seed, the strong coordinator came after 4.1 s for 3.0, and 17% were refused for 6%.

## Behind routers

In *half* most peers dialled for every lookup, as if there were no exchanges. Eight failures in a row had paused theirs for 30 s, and hidden peers that start together cause that many.
The pause now begins at 2 s and doubles. A run with a longer warm-up would not have met this.

| *half*, one seed | refused | handshakes an arrival | crowd p99 |
| --- | --- | --- | --- |
| Before | 1.5% | 3.6 | 2,576 |
| Signposts, go-betweens and the first lane | **8%** | 2.0 | 2,200 |
| With the short pause, the three changes above, punching, the measuring that was then dropped, and the day's other work | 0 | 1.8 | 1,064 |

**Built and dropped: punching** (`a67649cf`). An exchange with a hidden peer goes round by its rendezvous peer to the end, which may be why crossings got slower. So the opener sent one byte to the peer, which answered directly too,
and each end went direct once a fresh datagram had come that way.

| `worldwide`, 400 peers, some 290 crossings a run | `cross_ms` without | with | `join_ms` without | with |
| --- | --- | --- | --- | --- |
| Seed 1 | 388 / 1,336 | 372 / 1,576 | 1,344 / 2,321 | 1,352 / 2,238 |
| Seed 2 | 400 / 1,268 | 381 / 1,288 | 1,476 / 2,690 | 1,532 / 3,030 |
| Seed 3 | 358 / 1,128 | 365 / 1,328 | 1,356 / 2,341 | 1,328 / 2,709 |

The median gained 9 ms on average, and the tail was longer on every seed, which was not traced. It also cost 1.5% more packets.

On a fresh seed, still with punching, *small* had no refusal, 1.06 handshakes an arrival and a crowd p99 of 271 ms. *Half* had none, 1.3 and 882. Each had one handover.

## Going home

450 players who all left within 3 s, among 700 open peers, were refused nothing. Their coordinator had 17 Mbit/s, and the last departures took 0.4 s to commit, for 0.1. So 150 a second is near its limit. Nothing was changed for this.

## Among 5,000

`rush` itself, on fresh seeds. The build was a trial merge, which was not kept, of this work with [the new handovers](who-coordinates.md), [unhurried work](unhurried-work.md) and the first of [work for nothing](work-for-nothing.md), each a little before it landed.

| | crowd p50 / p99 / p999 | crossings refused | `cross_ms.p99` | handshakes an arrival | sessions |
| --- | --- | --- | --- | --- | --- |
| The lines | 180 / 300 / 1,000 | 0.1% | 4,000 | 1.5 | 1,400 |
| `f4146539`, seed 8301 | 172 / 246 / 938 | **25, or 0.53%** | **4,088** | 1.44 | 1,075 |
| Seed 8301 | 164 / 222 / 327 | 0 | 2,408 | 1.13 | 1,016 |
| Seed 8302 | 168 / 230 / 616 | 0 | 2,816 | 1.22 | 970 |
| Seed 8303 | **193 / 303 / 1,068** | 1 | 3,096 | 1.09 | 1,072 |

The third seed's miss was not traced. The four runs together took 126 core-minutes of a quiet machine, which is 2.2 ms for a peer's second in a world of two cells a peer.

**Wrong guess:** that twelve other large scenarios would fit twelve minutes of 32 cores together. None ended, and they would have needed about 1,000 core-minutes. A crowd of 900 that acts for minutes costs far more than the world around it.

## Among 5,000 real peers

**The question.** Does `rush` hold on real processes? 723 showed only there, and the mend has been seen among thousands only in the simulator. One machine carries about 800 real peers, so it has no crowd of 900 strangers.
Forty machines of eight cores give each peer a quarter more room than the run of 40,000 did.

**The answer. The arrivals held, and the crowd's wait did not.** It is [one run](../results/rush-live-5000.json) of `f30f44ae`, without LTO, and took 33 core-hours. There was no violation.

| | crowd p50 / p99 | crossings refused | `cross_ms.p99` | handshakes an arrival | sessions | others' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| The lines | 180 / 300 | 0.1% | 4,000 | 1.5 | 1,400 | 160 |
| Seed 8501 | **205 / 5,168** | 0 of 4,798 | 1,852 | 1.08 | 1,139 | **196** |

| seconds | crowd p50 / p99 | the peer that computed most: computing, waiting for a core, sending |
| --- | --- | --- |
| 0 to 10 | 360 / 626 | 17%, 4%, 12% |
| 10 to 40, as the crowd comes | 217 to 227 / 283 to 532 | Another: 37 to 49%, 3 to 9%, 69 to 80% |
| 40 to 50 | 1,832 / refused | The same: 19%, **57%**, 31% |
| 50 to 100 | 182 to 218 / 255 to 421 | A third: 20 to 24%, none, 52 to 67% |

We take those peers for the coordinators, and did not trace the stall. The second one's machine lost 41% of its time to its host, and its links ran 332 ms late at p99, so it looks like [K20](bug-k20-a-crowd-buries-its-coordinator.md).
326 actions were refused as `overloaded`. The median machine was about 40% busy, and the mean peer took 1.1% of a core and 48 packets a second.

So the next limit is the coordinator's processor: a quarter of a core for 900 players, and half while they arrive. The run of 40,000 was not repeated, since this rung has not held and `peak` has not been simulated at that size.

## What is left

- **The first seconds.** The first arrivals' views fill the coordinator's router before it has found its sag, and each step of the relief waits there. In one trace the invitation took 0.5 s, and its admission another 0.5.
- **A relief with 10 Mbit/s lets in just thirty a second,** so at that rate the queue never drains. An arrival costs it 14 KB in eight copies of the log, and 16 KB more where the root sends the view.
- **Joins were not made quicker.** In seven traced joins of `worldwide` the application left after 160 to 450 ms, was answered 290 to 630 ms later, and the avatar came after another 280 to 1,040.
  In three the inviter named a former coordinator of its home, which cost 85 to 275 ms, and in three the newcomer's own lookup was the quicker. An inviter could keep that route fresh while it has invites out.
- **A crossing there is three commits in a row.** Of 150 steps over a border, the median was reserved after 154 ms, delivered after 258 and shown after 385. The 320 that are asked for need one trip fewer.
