# Congestion beyond our own line: loss must make a peer send less

**The problem.** `poor-lines` took over two minutes to get going, and 200 real peers on four cores never did. The scheduler paces only a peer's own uplink.
Where a forwarder, a shared link or the processor was the bottleneck, nothing slowed down.

## What fed it

We counted each peer's bytes by purpose, in `poor-lines` with 200 peers and no crowd, from a cold start. Each row is one simulated run of one seed, and includes those above.

| change | saved within 1 s, at 20, 30 and 40 s | lookups at 30 s, kbit/s a peer |
| --- | --- | --- |
| None | 0.69, 0.81, 0.85 | 856 |
| Bandwidth probes are paid for. A repeated question is queued once. Rendezvous peers are held from the start. [Forwarders](forwarders.md). | 0.66 | 1,047 |
| A search for a hidden peer asks 4 neighbours, not 20. Its rendezvous peer says that it is there. Forwarders drop new lookups first. The rendezvous peer is changed seldom. | 0.77, 0.91 | 402 |
| Repeats go in the lane of what they repeat. A peer that a forwarder hears is waited for longer. | 0.86, 0.95, 0.99 | |
| **Dials are paced** (`link/src/transport/dialling.rs`) | **0.92, 0.98, 1** | **198** |

The changes within a row were not measured apart.

- **Searches** were the largest part. The rendezvous peer, of all forwarders, never said that it knew the callee, so each slow call began a whole lookup, whose calls were slow too.
- **Repeats of a copy** went in the game's lane once two round trips had passed. They overran the forwarder's quota, were dropped, and were repeated.
- **Wrong guess: bandwidth probes.** They never settled under loss, but were a twentieth of the bytes, in simulation and on real peers. With 40% loss a peer probed 4.7 times as much as without.

## Pacing dials

On four overloaded cores each real peer made 30 to 50 dials in five seconds, and some eight sessions opened. `link/tests/stories/congestion.rs` has the same in virtual time:
24 peers behind one link of 1 Mbit/s.

| | pairs that have met after 70 s, of 576 | all send, Mbit/s |
| --- | --- | --- |
| No pacing | 427 | 7.0 |
| A dial that is much slower than the quickest doubles the gap, up to 0.64 s | 467 | 5.9 |
| The quickest counts as 200 ms at most, silence counts after two signs, the gap goes up to 2.5 s, and needless probes stop | 576 | 1.0 |

The second row saw nothing, since in a standing queue the quickest dial is slow too.

**What failed:** a longer timeout for handshakes under congestion. A peer whose line had come back slower then never recovered.

## The downlink

In `poor-lines` with its crowd, two thirds of the p99 was the coordinator's own downlink: 8 Mbit/s, with a queue of 700 ms. We blamed its copies, since eight holders each pace only their own line,
and gave them a window (`peer/src/chunks/window.rs`). The queue stayed. A count then showed forwarders being offered 20 Mbit/s of others' copies: see [forwarders.md](forwarders.md).
The window was kept, on the arithmetic alone. A lasting queue on the way in now also counts as the peer's delay, so that duties leave it.

## A starved lane

QUIC's repeats take their turns among the events, which had no trickle. While entries filled the line, the last lost packet of a snapshot waited 24 s. Events now get one.

## The model of QUIC

Under 15% loss its copies were a sixth slower than quinn's. It counted a lost packet once for each frame, and so slowed down sooner. The slowest tenth still differed by 11%:
both often took that loss for heavy by chance, and a few long slowdowns made the figure. One loss in each sample is now let off.

## What is left

One simulated run each, smaller and shorter than the files:

| | others' p99 | crowd's p99 | saved within 1 s | stalled | needless elections |
| --- | --- | --- | --- | --- | --- |
| `poor-lines`, 500 peers for 150 s, before the herd of forwarders was mended | 1,124 | 3,896 | 0.805 | 0.54 | 9 |
| The same for 100 s, after | 262 | **980** | over 0.995 | 0.004 | 1 |
| `own/line-classes`, 300 peers for 110 s | under 800 | **1,188** | over 0.99 | 0.056 | 3 |

- **Both crowds miss their lines,** of 550 and 1,000. In `poor-lines` that is ten seconds of the gathering, mostly on the coordinator's downlink, and the p99 is about 410 afterwards.
- **Repairs in `poor-lines`** took 32 s at the median. The run ended too soon to show their p99.
- **200 real peers on four cores still do not get going.** They ran once before and once after, in the dev profile, on cores that other work shared. Packets that the machine dropped fell from about one for each that it
  carried to one for 4.5. But the peers alone used 3.5 cores, and under an eighth of the actions were saved within a second. The audit got no answer from 706 of 1,000 cells, where it had been 984. Where that processor time goes is not known.

## Slow repairs

In `poor-lines` the slowest repairs had recruits behind symmetric routers, which held their seats for minutes. They copy only from open holders, and those are few and may be thin.
A recruit's copying time now counts against it. With 400 peers and one seed, `repair_s` p99 went from 259 to 100, together with [the changes at the door](the-door.md#the-slow-tail).
Copying through forwarders after a wait was not tried.

In `own/week` a returning friend was sent each cell's certificates three times, which filled a thin uplink for three seconds. A long message that still waits to leave is no longer queued again.
`fragile_s.max` went from 4.48 to 2.57, which still misses 2.5.

## Four cores again

In the release profile, before the changes above and on a very busy machine, 200 real peers saved 93% of their actions, but only 13% within a second. Each sent 200 packets a second, and together they used 3.3 cores.
All 1,000 cells answered the audit. One transfer outlasted the settling.

With [fewer wake-ups](wake-ups.md), but before the fewer ticks and pings, one more run on four shared cores saved 64% of its actions, and 5% within a second. Only 224 cells answered the audit. The emulator ran 184 ms late at the median,
and the machine dropped one datagram for each two that it carried. Each peer sent 179 a second, and the event loops had 85% of the cores, with no function above 4%. At rest these peers need two cores of an idle machine, and three of a busy one.

## Absent friends held up a search

A search skips its rounds while dials wait, for up to nine seconds. In a week of ten friends (seed 1), a player whose cell had just come back asked nobody for that long,
though it had a connection to the only voter. It came into play 6 s after the election, and 11.8 s after the voter's return.

In a small world, a round that somebody waits for is now held for only two seconds if all the cell's known members are connected. Such a round begins no lookup.
Large worlds are as they were. `weeks::without_one_a_visit_waits_only_while_its_voters_are_away` fails without it.
