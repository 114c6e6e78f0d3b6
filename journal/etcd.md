# Beside etcd

**The problem.** Our figures had only our own earlier figures for company. A cell is a Raft log with watchers, and so is etcd. If
nine members of etcd on the same homes did as well, most of `peer` would be needless. `compare/` runs both:

    sudo apt-get install etcd-server iproute2
    cargo build --release && target/release/driftmoor-compare --out DIR

It has three rounds, with seeds 1 to 3, and in each case Driftmoor and then etcd. The scenarios are in `compare/scenarios/`.
A run is timed for 20 s, so the p99 of twenty players rests on four actions; `--duration` makes it longer.

Two cases are newer:

- **`alone`.** One player, who has no vote at the start, acts three times a second for 40 s. Nineteen always-on homes without players are there to host the cell.
- **`continents`.** Twenty players in Europe, the Americas and Asia share the cell for 30 s, with 5 ms of jitter and 0.4% loss.

## The figures

At `b26c730f`, where [voters answer twenty watchers and a crowd's relays](three-trips.md#larger-cells). The command is the one below, for N = 8411 to 8413, with `--players 20,175,900 --cases seen,continents`.

| `seen_ms` p50 / p99 | Driftmoor | etcd | median ratios |
| --- | --- | --- | --- |
| 20 players | 110 / 139, 112 / 141, 104 / 127 | 134 / 169, 141 / 173, 142 / 171 | 0.79 / 0.81 |
| 175 players | 140 / 181, 145 / 182, 136 / 176 | 166 / 216, 166 / 217, 151 / 192 | 0.87 / 0.84 |
| `continents` | 186 / 281, 248 / 339, 243 / 327 | 221 / 348, 310 / 494, 296 / 540 | 0.82 / 0.69 |
| 900 players | 221 / **infinite**, 255 / **1,516**, 209 / **infinite** | infinite | |

With 900 the machine did not keep up in any round: our links ran 42, 11 and 5 ms late at p99. The simulator gives the first and the last of those seeds 169 / 212 and 189 / 235. We have not traced why real peers lost actions.
etcd with only some fifty of the 900 watching had 168 / 232, 173 / 233 and 167 / 242.

## The figures before that

At `28f9b183`, with etcd 3.4.23, on a machine of 32 cores that ran nothing else. For N = 8401, 8402 and 8403, eight minutes each:

    target/release/driftmoor-compare --out DIR --seed N --rounds 1 --players 20,175 --cases seen,alone,continents,failover

No run failed, and no run's links were more than 0.5 ms late at p99. We did not run 900 players or `idle`.

Times are in ms, one for each round. Rounds differ in their homes, so the ratio, Driftmoor's time over etcd's, is taken within a round. Its median is bold.

| case | figure | Driftmoor | etcd | ratio |
| --- | --- | --- | --- | --- |
| 20 players | `seen_ms.p50` | 119, 158, 120 | 108, 155, 128 | 1.11, **1.01**, 0.94 |
|  | `seen_ms.p99` | 150, 201, 154 | 148, 188, 177 | **1.01**, 1.07, 0.87 |
| 175 players | `seen_ms.p50` | 159, 167, 147 | 148, 156, 151 | 1.07, **1.07**, 0.98 |
|  | `seen_ms.p99` | 213, 218, 215 | 197, 214, 193 | **1.08**, 1.02, 1.11 |
| `alone` | `seen_ms.p50` | 82, 106, 103 | 97, 125, 124 | **0.84**, 0.85, 0.84 |
|  | `seen_ms.p99` | 101, 122, 113 | 115, 162, 136 | 0.88, 0.76, **0.83** |
| `continents` | `seen_ms.p50` | 235, 289, 308 | 265, 294, 329 | 0.89, 0.98, **0.93** |
|  | `seen_ms.p99` | 381, 435, 462 | 433, 539, 544 | 0.88, 0.81, **0.85** |
| `failover` | `failover_ms.p50` | 483, 560, 552 | 1166, 1204, 1237 | 0.41, 0.47, **0.45** |
|  | `failover_ms.max` | 618, 600, 662 | 1335, 1282, 1278 | 0.46, **0.47**, 0.52 |

| aim | by the median round |
| --- | --- |
| Ahead at p50 and p99 with 20 players | **Missed.** 1% behind at both, and ahead only in the third round. |
| Ahead at p50 and p99 with 175 players | **Missed.** 7% behind at p50, and 8% at p99. |
| 1.3 times as fast for one player who is no voter | **Missed.** 1.19 times at p50, and 1.20 at p99. |
| Failover in at most 0.6 of etcd's time | **Holds.** 0.45. |

With 20 players, each side's own median would put Driftmoor ahead: 120 against 128 at p50, and 154 against 177 at p99. All four come from the third round,
the only one that Driftmoor won, so we do not count that. On three continents Driftmoor was ahead in every round. With 175 players its busiest uplink
was 21-34% full, and etcd's 62-65%.

## What is equal

| | both sides |
| --- | --- |
| Homes | One seed gives both the same places, uplinks, downlinks, router queues and disks. |
| Links | The lab's `HomeLink`, packet by packet, with headers counted. Jitter and the loss of 0.1% are on for both. |
| Voters | Nine: the homes on which Driftmoor's cell starts. If Driftmoor recruits another to coordinate, etcd gets it for its weakest. |
| Disks | Folders in memory, and each sync takes the home's `fsync_ms`. |
| Players | One in each home, members' included. Each acts once a second at random, and watches all. |
| Events | A put has a key of 2 bytes and a value of 7. Our events average 9 ([crowds.md](crowds.md)), but vary. |
| `seen_ms` | From when an action fell due, over all watchers. What has not come 3 s after the end is infinitely slow. |
| `failover_ms` | From a silent death until an action sent since is saved, with one player probing every 250 ms. Twenty players, three deaths a round. |

## What is not

**For etcd.** It is told what Driftmoor has to measure (below). It encrypts and signs nothing, runs no rules, sends no ticks, and
starts empty where the cell has 2 MB. Its players are in the benchmark's own process, with no peer and WebSocket between. Each death
of a leader has a fresh cluster, whose players already write through their nearest follower and so need notice nothing.

**For Driftmoor.** It has a warm-up of 15 s where etcd has 3, to find its coordinator. A crowd of more than 200 logs in at 30 a second, and
is timed for the minute from 5 s after the last: etcd's players, too, have all connected before the timing begins. Debian's etcd is 3.4, and
newer ones may be quicker. The live lab raises its links' threads above other programs, and etcd's side does not, so **a busy machine is unfair to etcd**:
in one try its links ran 36 ms late at p99 and Driftmoor's 0.15. The table warns of such runs.

**An idle replica is not the same thing.** An etcd process holds one replica. A Driftmoor peer holds about 45, and a player who stands in a
cell and gets its ticks. So the table has the median process, and that divided by its replicas. The second flatters us, since etcd was
never meant to hold many groups: a store that is, such as TiKV, would be the rival there.

## etcd's configuration (`compare/src/etcd/layout.rs` and `cluster.rs`)

- **Timeouts.** Its tuning guide asks for a heartbeat of about the longest round trip, and an election timeout of at least ten round trips.
  We take ten *mean* round trips, the reading that fails over soonest. That came to 99-114 ms and about 800 ms. Pre-vote is on.
- **The leader** is moved to the member that gives the least expected `seen_ms`, of those whose uplink can bear the log.
- **Writes** go straight to the leader, on a connection that is already open.
- **Each player watches** the member by way of which events come soonest. That is the leader until 70% of its uplink is planned, and then a
  follower on the way. Spreading twenty players over the members would only add a hop.
- **`--backend-batch-interval=5s`.** By default a member stops applying every 100 ms to sync its database. The log is still synced before each answer.
- TCP is Linux's own, with CUBIC and no Nagle. HTTP/2's windows are wide open.

## The gRPC proxy, and 900 players

etcd sends each event to each watcher in an envelope of its own, about 120 bytes with its headers. 900 players then need 900 x 900 x 120 bytes a
second, or 780 Mbit/s, and nine homes have about 90. So we expect that row to be infinite.

Its counterpart of our relays is the gRPC proxy, which turns many watches into one. But it sends the same envelopes, so at 70% of 10 Mbit/s
a proxy serves eight. That takes some 120 proxies, two deep below the members, passing over 800,000 messages a second. Somebody must place them, and
mend the tree. We did not build that: on one machine it would measure the machine. At 175 players the members have room, and a proxy could only add a hop.

Instead, when the members cannot serve everybody, etcd runs once more with **all acting and only as many watching as fit**. A tree of proxies would
hang from those watchers, and add two hops of about 35 ms each, so that column is a floor under it.

The real remedy is to batch many actions into one put, in a process in front of etcd. That is a coordinator, and no longer etcd.

## How TCP gets our links

| option | |
| --- | --- |
| netem | The kernel that we had lacks it, and it would be a second model, to be kept equal to ours. |
| A proxy that delays bytes | No loss, no acknowledgments on the uplink, no congestion control. Loss would have to be off for both. |
| **TUN devices into `HomeLink`** | Real TCP through the very code that the live lab runs. It needs user namespaces, but not root. |

Each comparison begins by measuring a link and a disk, and stops if one is 5% off. On a busy machine a round trip of 40 ms measured 40.7, a
payload rate of 9.653 Mbit/s measured 9.655, and a sync of 25 ms measured 25.2.

**Syncs.** Go does not call the C library, so the lab's shim cannot slow them. We first used `strace --seccomp-bpf` to inject a delay, believing that
it stops at no other call. Its tracer woke 200 times a second for one idle member, which would have counted against etcd. Now a seccomp filter of our own
hands us the two calls.

**Bytes a put.** We guessed that a put costs the leader 2,400 bytes. It measured about 1,800 at 175 a second and 900 at 900, as its batches grow. The layout plans with 1,800.

## What it showed of Driftmoor

A world of one cell, whose peers have all just started, is harder for us than a crowd in a living world. All simulated, at `d52aa33` or `4a344d7`, 900 players, `seen_ms` p50 / p99:

| | seed 1 | seed 2 |
| --- | --- | --- |
| One cell, all there from the first instant; from 20 to 50 s | **1,304 / 5,008** | 259 / 1,668 |
| The same, with 899 other cells in which nobody plays; the last 10 s | 239 / 331 | 225 / 314 |
| One cell, logging in over 30 s, as the comparison does; from 20 to 30 s after | 235 / 294 | |
| Sailing over 30 s to one of 900 cells, as `crowd` does; from 20 to 30 s after | 164 / 210 | |

No promise was broken, but in the first row seed 1 refused 86 actions and was no better at the end. A trace of its first 16 s showed three handovers,
and some 150 relays where 26 would do. Players who host nothing never measured their uplinks. That is [mended](gray-failures.md), but a tree that was built
before they knew stays too wide for a minute or two, so the comparison shows a slower Driftmoor than [PERFORMANCE.md](../docs/PERFORMANCE.md)'s crowds do.
