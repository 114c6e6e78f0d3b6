# Groups near their players

**Problem.** An action made four trips between peers that a hash drew from the whole world. In `worldwide`, distance was 256 of its mean 298 ms. [ARCHITECTURE.md](../docs/ARCHITECTURE.md#placement) has today's rule.

## What each step gained

Simulated at 600 peers for 90 s, with cells of 40 KB and modelled QUIC. Each figure is **one run, on seed 1**. They are `seen_ms` p50 / p99.

| | groups at the start | `evening` | `worldwide` |
| --- | --- | --- | --- |
| Locations, as yet unused | blind | 129 / 178 | 289 / 514 |
| a. The voter best for the players coordinates | blind | not run | 258 / 764 |
| b. And the voters are near them | settled | 94 / 141 | 152 / 568 |
| With steadier handovers, forwarders on the way, and voters answering the watchers | settled | 80 / 128 | 128 / 291 |

Rows a and b made the p99 worse. In b, 303 of its 570 ms were the way through forwarders overseas. Both still had the handovers to and fro that are described below. The choice of relays has a test and no measurement.

With the last row's design:

- `households` has 104 / 165, and `worldwide` with affinity 0 has 132 / 326.
- From blind placement, at 400 peers, `worldwide` has 128 / 298 after five minutes. So a settled start is fair.
- A shortened `blackout`, at 400 peers, froze nothing.

## Misses and costs

| | figure | line |
| --- | --- | --- |
| `worldwide`, `at_home_seen_ms.p99` | 286, and 292 from blind | 280 |
| `cut-cable` at 400 peers, the same figure. It met its other lines. | 606 | 500 |
| `evening`, `copied_per_lost_byte` | 1.28, from 1.00 | 1.25 |
| `worldwide`, the same | 1.43, from 1.10; 1.63 with affinity 0 | 1.6 |

Load is less even. The busiest peer had 79 replicas in `evening` where it had had 72, and 147 in `worldwide` where it had had 69. Cells at rest have since weighed load twice as much, and `worldwide` was not run again.
From blind placement the most was 99.

## Locations

They are Vivaldi's coordinates with a height, fitted once a second to the least round trips of all links. A model of 1,024 peers that start together on three continents gave these errors between random pairs, p50 / p90 in ms:

| dimensions, strangers a second, their weight | after 30 s | after 60 s |
| --- | --- | --- |
| 3, 1, 1 | 32 / 105 | 31 / 103 |
| 3, 1, 4 | 12 / 62 | 3 / 15 |
| 3, 2, 3 | 7 / 36 | 3 / 8 |
| 2, 2, 3 | 4 / 15 | 2 / 4 |

Partners are neighbours by key, and agree on a frame of their own. So strangers count for more.

- **Clipping each pull did not stop liars.** One in five moved a peer by 140 ms, since the limit grew with the error. Weights that fall with the miss hold it within 15.
- **`Vitals` was stored,** in a cell's list of relays. A new field would have made old cells unreadable, so logs now hold a copy that does not change.

### Real peers measured round trips too short

Live at 400 peers, `evening` had a `copied_per_lost_byte` of 1.8 to 2.6. The simulator had 1.35 on the worst of those seeds, with the same sizes and the same 30 s of warm-up, and 1.22 as the scenario stands.

The event loop read the clock once a turn, and dated by it every datagram that it then read. On a busy machine some had come long after, so their round trips seemed shorter than any true one.
The least is kept for a minute or two, and a world that starts at once is busy. Locations were then wrong by more than the 8 ms for which a group moves. The loop now reads the clock for each datagram.

These are 60 peers for 90 s on a crowded machine, with the rule of a large world forced on. Nobody left in the timed part. It is one run of each, and there is no test.

| | a location's own error, p50 / p90 in ms | decisions to move | recruits |
| --- | --- | --- | --- |
| simulated | 0 or 1 in those that we read | 9 | 20 |
| live, before | 6 / 13 | 25 | 49 |
| live, after | 1 / 2 | 11 | 25 |

The first guesses were wavering disks, and the estimate of the world's size.

## Choosing

| how the players' round trips are averaged, modelled | `worldwide` | affinity 0 |
| --- | --- | --- |
| the mean, with the nine nearest as voters | 143 / 287 | 150 / 327 |
| the mean, with voters near the best coordinator too | 141 / 279 | 147 / 317 |
| squares | 141 / 277 | 148 / 304 |
| cubes | 142 / 276 | 149 / 297 |

The peer uses fourth powers, whose root is the same on every platform.

- **The group is the cell's memory.** A stored location would go stale as the frame drifts. A repair in an empty cell chooses near the median voter.
- **A group is compared with the best that it could be.** Single swaps gain nothing until a majority has crossed the ocean.
- **With fewer than 200 online only oceans count.** Otherwise the same few peers would sit in every group.

**A wrong guess: a new coordinator can learn its players afresh.** For five seconds it knew none, and handed the cell back to the middle of the voters. A quarter of lone players' groups had not arrived after a minute.
It now takes those whom it finds for regulars, and in its first minute asks up to 30 ms more of a handover.

## All of it together

Alternately with `b260fecd`, which has the new lab and the old peer, on seeds 810401 to 810403, by the [manual's method](../docs/PERFORMANCE.md#acting-crossing-joining-and-failing-over). The new peer is `67d2eb34`.
Its groups start settled, and the old peer's where its own rule puts them.

| `seen_ms` p50 / p99 | before | after |
| --- | --- | --- |
| `worldwide`, 4,000 | 293 / 578, 291 / 586, 289 / 554 | 131 / 287, 129 / 277, 130 / 285 |
| `affinity = 0`, 1,000 | 287 / 542, 292 / 548, 303 / 538 | 137 / 309, 138 / 310, 135 / 319 |
| `households`, 1,000 | 164 / 261, 164 / 262, 163 / 258 | 104 / 163, 103 / 163, 103 / 164 |
| `evening`, 1,000 | 128 / 173, 128 / 176, 128 / 175 | 79 / 121, 78 / 123, 79 / 118 |
| `evening`, live at 400: `aef3d4e` and `151d47a5` | 135 / 192, 133 / 190, 137 / 189 | 83 / 127, 85 / 127, 82 / 131 |

No run broke a promise or froze a cell. In `worldwide` the price is 113 packets a second for 74, and twice the copying for each lost byte.
Live, the median peer takes 1.5% of a core for 1.0%. The second live pair ran on a contended machine.
