# Where the time goes, at full size

**The question.** Among 40,000 real processes, how far is an action from its limit, what do the peers spend their time on, and why are the slowest actions slowest?

One machine cannot answer it. It carries about 1,000 real peers, among whom few are strangers, and the simulator needs over 90 GB for 40,000.
It takes 256 machines of eight cores, which is what carried that many [before](second-rung.md). The run is [three minutes](../results/peak-and-rush.toml) and not thirteen, to halve its cost.

**The answer. The promises held, and the rush failed.** It is one run of `d4ca736f`, without link-time optimisation, with 200,000 cells of 2 MB ([report](../results/peak-and-rush-live-40000.json)).
6,999,534 actions were saved, with no violation. Every cell answered its audit, and all 256 parts came in. It took 449 core-hours.

## The table

| | typical | slowest 1% | the limit | how the limit is counted |
| --- | --- | --- | --- | --- |
| An action, all | 109 ms | 2,128 ms | 75 / 123 ms | Three one-way trips and a majority's sync on the scenario's lines, with the voters nearest the players. A model with no queue, loss or computing. |
| The same, before the crowd came | 111 to 126 | 514 to 1,916 | the same | Its three steps of ten seconds. |
| An action in the crowd | 3,968 | refused | 166 / 209 | The same kind of model, with relays and batches of 25 ms. |
| A crossing | 296 | refused: 5.8% were | about 150 | Two commits in a row. |
| A join | 946 | 7,184 | not counted | |

| phase, by machine | half | 90% | the last | the long tail |
| --- | --- | --- | --- | --- |
| Writing its 14 GB of the world | 34 s | 41 s | 69 s | 28 s |
| Its own players' typical acknowledgment | 108 ms | 121 ms | 243 ms | 122 ms |
| Their slowest 1% | 2,128 ms | 7,024 ms | refused | |
| Auditing its cells | 20 s | 26 s | 38 s | 12 s |

The machines below are ranked by the time that their hosts stole. Each figure is the median machine's. A peer's shares are of the time that it ran, and [may overlap](../docs/TESTING.md#live-runs).

| | the best half | up to 90% | the last tenth |
| --- | --- | --- | --- |
| Stolen from the machine | 4% | 12% | 32% |
| The machine was busy, with that | 77% | 79% | 85% |
| A peer was computing | 2.5% | 2.4% | 2.1% |
| **It was waiting for a core** | **12%** | **17%** | **29%** |
| Its uplink was sending | 9.0% | 8.1% | 5.9% |
| Its disk was syncing | 7.1% | 6.4% | 4.7% |
| The rest, at least: waiting for a datagram, its player or a timer | 69% | 66% | 58% |
| The lab's links ran late, at p99 | 2 ms | 7 ms | 23 ms |
| Typical acknowledgment | 106 ms | 111 ms | 134 ms |
| Slowest 1% | 1,958 ms | 2,232 ms | 2,120 ms |

An action's own waits are not traced in a live run. [The simulator does that](../docs/TESTING.md#where-an-actions-time-goes), at up to 10,000 peers.

## Why the last were last

- **The typical action is slow where the machine is slow.** A machine's typical acknowledgment follows its peers' wait for a core, with a rank correlation of 0.89. Peers waited seven times as long as they computed.
- **The slowest 1% are no fault of the player's own machine** (0.19). They wait for others. Before the crowd came the p99 was already 0.5 to 1.9 s, where [the last such run](second-rung.md) began at 220 ms.
  It moved with the mean wait for a core, which was 17, 31 and 22% in those steps. Whether the slower tail comes of the code or of the machines, one run cannot say.
- **The crowd waited for two thin lines.** See below.

## The rush

Times are from the crowd's start. Its cell's nine hosts fell to 2 Mbit/s then.

| seconds | the coordinator | its sessions | the peer that computed most in the whole world |
| --- | --- | --- | --- |
| 0 to 18 | The first, on 2 Mbit/s | 446 to 911 | From 10 s, that one. Its uplink was 100% full. |
| 20 to 66 | Another, after two handovers | **127 to 190** | The first coordinator, or one other of the first voters. **Uplink 99 to 101% full.** |
| 66 to 150 | A player of the crowd | 469 to 2,069 | Until 90 s, still that voter. Then the coordinator, with 31 to 38% of a core, and 48 to 71% waiting for one. |

- For 46 s a coordinator had almost nobody, while the first one went on taking up to 170 handshakes a second and reached 1,470 sessions. The crowd made about 200 actions in its first 50 s.
- So the handover moved the log and left the callers behind. **What those two peers were sending is not known:** the logs have no bytes by kind.
  Our guess is answers to strangers who look for the cell, since those go to the peers nearest its key. [A reading of the code](sessionless.md#at-full-size) agrees, and has a mend to try.
- The report's `handshakes_per_arrival` of 1,496 only says that almost nobody arrived while the crowd was meant to gather.

## What the processors did

From 15 s of `perf` on four machines, before the crowd came, as shares of the whole machine.

| | share |
| --- | --- |
| The peers' event loops, with their part of the kernel | 53 to 57% |
| Of that, at most: the program's own code | 29 to 34% |
| Within that: curves for signatures and keys; QUIC and TLS; `link`; `peer` and `group` | 5; 5; 4 to 5; 6 to 8 |
| The C library, in all programs | 7 to 8% |
| The lab | 12 to 13% |
| The tunnels between machines | 6% |
| Idle | 18 to 20% |

The mean peer took 2.4% of a core and 157 packets a second, against 2.2% and 150 in the last such run. That one was longer, and this one had a fresher start. Memory fell from 15 MB to 8.

**The world was not at rest.** The logs have 237,000 elections in the three minutes, in 123,000 cells, and 92% were handovers. `copied_per_lost_byte` was 1.65 where it had been 1.11,
and `removed_member_returned` was counted 1.8 million times. That is not traced. It may be a seeded world settling, or busy machines passing for bad lines, [as once before](second-rung.md#making-40000-fit).

## What to do next, by this table

1. **More work at two peers:** strangers must reach a crowd's new coordinator without passing through its old hosts' lines.
2. **Work for nothing:** find why 1,300 cells a second change hands, and stop those that gain nothing.
3. **Busy machines:** 2,048 cores are the most that we can have, so a peer must cost about 1.5% before such a run measures the peers and not the machines.
