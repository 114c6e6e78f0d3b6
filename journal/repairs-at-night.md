# Repairs in a storm, at night and in a launch

All figures are simulated with the model of QUIC, and are one run of one seed unless they say otherwise. The example `census` counts what is sent by kind.

## A twentieth die at once

160 peers with cells of 200 KB. For each peer and second, in the ten seconds before and after:

| | datagrams | appends and answers | lookups' queries | `repair_s` p50 / p99 |
| --- | --- | --- | --- | --- |
| At rest | 66 | 18 | 0.9 | |
| Before | 196 | 62 | 6.5 | 2.4 / 4.1 |
| No lookup, and no roll call for the promotion | 179 | 56 | 1.1 | 2.2 / **6.8** |

By the census about two thirds of the gain is the lookups'. The worse tail is five repairs of 500, and was not traced.

**The aim of 1.5 times is below the floor.** The copies alone are 53 KB a second, or 41 full datagrams before any acknowledgment. That is 1.6 times the usual, and cells of 2 MB have ten times as much.
Only [later repairs](storms.md) would meet it.

- **Kept: no lookup** if the coordinator is among the closest 16, and the first try finds the group near its key. The earlier form of this also drew on its partners, and once gave a peer twice its share. This one takes only the routing table, and that story passes.
- **Taken out: an admission as the roll call** for the promotion that makes an even group odd. It saved one commit of six, and we had reasoned that the majority stays the same. But the learner then counts towards it:
  `reconfiguration::half_of_a_group_cannot_make_itself_a_majority` showed two of four and the learner going ahead.
- **Not tried:** each change is followed by a round that only tells of its commit, so a repair is about ten rounds. Two of those could ride on the next entry.

## Disks that return

A peer that lost its seats kept 128 MB of their chunks, where at night it has 800. Its first twelve new copies then made it busy, also for cells that it held, and one `Busy` kept all of that coordinator's groups from asking.
It now keeps as much as it has needed, is never busy for a cell that it holds, and while it has much to spare its `Busy` stops no other group.

| 20 peers on 1.5 Mbit/s, three crash, one returns after 30 s | its seats of 225, 30 s later | empty seats after 110 s |
| --- | --- | --- |
| Before | 34 | 549 |
| After | 188 | 392 |

The three parts were not run apart. Test: `repairs::a_peer_that_returns_in_a_backlog_…`. **Cost:** for an hour a disk may stay as full as it has been.

## Dusk

Where the bytes go, at 64 peers with 270 seats each of whom a quarter leave: chunks are about 80%, and nearly all that is sent ends in a seat. Repeated invitations are 3%. The median uplink is at 57%, where copies may take 70%.
So there is little waste, and only that share and the order can change. In one run with a sag at 6% of the peers, none of them lost over 28 seats, so [wrong verdicts](night.md) no longer seem to be the load.

- **Copies for a cell with six voters or fewer may take 84% of the line.**
- **A cell with four or fewer asks each holder for three chunks at once.** In a backlog each ask waits about a second, so the fewer holders a cell had left, the slower it was copied: groups stayed 18 s at four living voters, and 38 s at three.

| `own/dusk`, whole, seed 1 | frozen | falls to within one failure | seats empty at the end | needless elections | `seen_ms.p99` |
| --- | --- | --- | --- | --- | --- |
| Before | 1 | 50 | 2,266 | 71 | 382 |
| 84%, disks that return, no lookup, and the roll call that was later put back | 0 | 13 | 1,143 | 60 | 297 |
| And three chunks at once, with the roll call back and others' changes to the links | 0 | 17 | 1,138 | 72 | 447 |

One cell more or less is luck. The better guide is the time spent within one failure: 1,336, 252 and 38 cell-seconds.
**The last run missed `final_seen_ms.p99`:** 30 actions were refused with `no_majority`, against 13 and 10, and 14 of them over two minutes after the last departure. That was not traced. `own/small-hours` was not run.

Not built:

- **Shedding below five voters** would outlast one more death, but the guards against a liar need five.
- **Preferring peers that have been up long.** With sessions of shape 0.7, a peer met at random stays 1.6 times as long as a newcomer. That bounds the gain at a third, if newcomers got no seat at all. With shape 1 it is nothing.

## Births in a launch

A birth weighs its founders by their places, and a peer whose location is unknown counted as 400 ms away. In a launch that is nearly everybody. So old peers from the routing table won every birth within 64 places of them.
A newcomer now counts as less than an ocean away, and a founder from beyond the closest 16 as an ocean more.

| 700 join 20 in 42 s | the fullest peer at the end | the median | `cross_ms` p50 / p99 | `join_ms.p99` |
| --- | --- | --- | --- | --- |
| Before | 237, and rising | 15 | 386 / 1,124 | 1,568 |
| After | 97 | 17 | 408 / **1,476** | 1,700 |

The most that anybody ever had was then 152: the founder, while the world was small. The p99 is of eight crossings. Before the change, the first 25 s gave 972, 1,080 and 1,548 on three seeds. After it two seeds had [refusals](bug-770-outgrown-parent.md).
The whole of `launch` was not run.

## Measured, and not changed

**Starved.** 100 peers had 0.005 of a core each for 50 s, on which they sent half their usual packets. Between 60 and 87% of the actions were saved, with medians of 7 to 20 s. In the ten seconds after they had enough, 83% were saved within a second, and then all.
Real processes were not run.

**A tenth of the hosts go bad,** among them two of the three busiest coordinators, among 40 players who act 1.5 times a second and mostly build. The others' wait for `saved`, in ms, of 100 actions in each six seconds:

| | the first six seconds: p90 / worst | the next thirty: worst |
| --- | --- | --- |
| Nothing | 140 / 170 | 160 |
| Syncs of 400 ms | 250 / 1,060 | 170 |
| Syncs of 2 s | 160 / 1,250 | 170 |
| 15% loss | 200 / 380 | 270 |
| 250 ms more delay | 150 / 820 | 330 |
| Uplinks of 300 kbit/s | 200 / 2,110 | 210 |

So the harm lasts until their cells are handed over. Murals and crowds were not tried.
