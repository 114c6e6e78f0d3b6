# The live lab: home links, slow disks and bad clocks, without root

## The problem

A live run must give each of 400 to 1,200 real processes its own uplink, delay, disk and clock. There is no netem and no
root, the peer must hold no test code, and the same thing must later run on 250 machines that do not talk to each other.
All numbers here are from one 32-core virtual machine that other work was using at the same time.

## Links

Only one design was built. These were weighed first, and not measured:

| option | why not |
| --- | --- |
| Wrap the peer's socket, in its code or with `LD_PRELOAD` | The emulator's threads would count towards the peer's CPU, and SIGSTOP would freeze packets that had already left. |
| One public socket for each peer | 40,000 sockets on every machine, since any address may be sent to. |
| **One port at all of 127/8** | Chosen. An address spells a peer's number, so it means the same everywhere. |

A wildcard socket learns the destination from `IP_PKTINFO`, and can send from any loopback address. Four BPF instructions
deal datagrams out to threads by sender, so each uplink has one owner. The model runs on the kernel's timestamps, so
reading late costs nothing, and no peer ever pays to wake the emulator. A datagram for another machine waits out its path
before it is forwarded, which keeps a path's order without agreeing clocks.

Measured from socket to socket, against a known 20 ms (`cargo run --release -p driftmoor-live --example links -- ...`):

| peers, packets a second, threads | added p50 | added p99 | dropped |
| --- | --- | --- | --- |
| 400, 50,000, 1 | 0.12 ms | 0.23 ms | 0 |
| 400, 50,000, 4 | 0.09 ms | 0.19 ms | 0 |
| 1,200, 250,000, 1 | 1.5 ms | 25 ms | 4.3% |
| 1,200, 250,000, 2 | 0.13 ms | 7.5 ms | 0 |
| 1,200, 250,000, 8 | 0.11 ms | 0.22 ms | 0 |

**Wrong guess: one thread for 100 peers is plenty.** The benchmark's receivers never read, so nothing is woken. With real
peers a full round of 512 datagrams took 7-10 ms of CPU, up to 20 µs each, and 90 peers repairing after a partition put
one thread 23 ms behind at p99. There is now a thread for 30 peers, up to a third of the cores.

## Disks and clocks

A 300-line C library is loaded into each peer and steered through a shared file. It does each real fsync and then waits
out the scenario's time, so the real disk shows only when it is slower: in 3.7% of 702,543 syncs at 400 peers (real p50
0.45 ms, p99 7.2 ms). It notes each write until its sync returns, which gives `unsynced_lost` without a power cut. Bytes
that a write does not change are not noted: the log rewrites its last frame in place after a crash, and zeroing that
would have destroyed a commit that was durable.

## Does `sim` agree?

`evening --peers 400 --cell-kb 200 --duration 2m`, at commit 3ea5399, with the machine 82% busy:

| | live | sim | apart |
| --- | --- | --- | --- |
| `seen_ms.p50` | 131 | 129 | 2% |
| `seen_ms.p99` | 183.5 | 182.5 | 1% |
| `uplink_share.p50` | 0.00528 | 0.00526 | 0% |
| `packets_per_s.p50` | 45.5 | 45.0 | 1% |
| `cross_ms.p99` | 572 | 498 | 13% |
| `failover_ms.p99` | 1,859, of 8 | 1,390, of 16 | 25% |
| `repair_s.p50` | 138 | inf | |
| `copied_per_lost_byte` | 0.48 | 1.04 | |

Neither had a violation. `repair_s` showed a real bug: sleeping cells did not promote their learners (mended by 5427101).
The live figure was finite only because the live audit wakes every cell. A 20 s live run after the mending gave 1.9 s and
1.02 copied, against 2.2 s and 1.00 in later simulations. `calm` at 50 peers agreed as well: 130 and 163.5 ms against
126 and 161.5.

Three "machines" on loopback against one, with 90 peers, churn, a partition, a crash and a crowd: `seen_ms` 142 / 281
against 144 / 261 ms, 130 against 131 packets a second, and no violation in either.

## Three more tries of the same run, which did not agree

| machine busy | links late, p99 | real fsync, p99 | `seen_ms` p50 / p99 | violations |
| --- | --- | --- | --- | --- |
| 98% | 74 ms | 524 ms | 160 / inf | 0 |
| 80%, folders in memory | 242 ms | 0 | 143 / 13,600 | 0 |
| 99% | 179 ms | 459 ms | 171 / 4,320 | 1,306, see below |

The third was watched from outside. 400 peers and the lab need about six cores. The kernel shares cores evenly between
login sessions, whatever their niceness, and when five others were busy the run got four. `seen_ms.p99` was 191-203 ms
until then, 13,472 ms while it lasted, and 193 ms again afterwards. So the report carries the lab's own lateness, and the
lab warns when its timings should not be believed.

It also shows something about the peers: **starving them makes them work harder.** They take each other for dead, shed
and copy. In a 20 s run in which the emulator fell 352 ms behind at p99, the median peer sent 331 packets a second and
not 45, and there were 1,282 needless elections. Only time was lost. `peer-cost.md` has the cause and the mending.

## Mistakes of the lab's own, each of which made a sound world look broken

- **Audits were dated when the last one had come.** In a world that was still catching up, four cells then seemed to
  lack events that came after they were read. Each is now dated when it was asked for.
- **All audits began at once,** two for each peer. On the starved machine above, that began a storm of elections which
  outlasted the audit, and cells that did not answer in time counted as vanished: 1,306 violations. They now begin 20 ms
  apart. Every cell must still answer, within the same 90 s.
- **A machine hashed only the pages that it hosted,** so two cells that it audited seemed to have lost theirs.

Peers run ten steps nicer than the lab. The run with 352 ms above was the one try without that.

## Open: full-size cells, on a machine that was late

| run, with 2 MB cells | links late, p99 | `repair_s.p50`, live / sim | copied, live / sim | pages that did not come |
| --- | --- | --- | --- | --- |
| 30 peers, 1-minute sessions | 52 ms | 107 / 29 | 0.28 / 0.77 | 1 |
| the same again | 11 ms | inf / 29 | 0.46 / 0.77 | 2 |
| 40 peers, of which two vanish | 121 ms | inf / 7.5 | 0.19 / 1.00 | 6 |

Copying crawled, and the audit's reads ran into the peer's own 12 s deadline at three peers in turn, which counts as
`vanished`. A guess, not tested: bulk traffic backs off when delay
rises, and takes a late emulator for a full queue. Repeat the last run on a quiet machine to tell.

## What a live run needs of its machine

We took it that a live run could share its machine, since its peers are mostly idle. That holds for 200 and 400 peers with their folders in
memory, and not otherwise. All four runs are `evening`, and their reports are in `results/`.

| peers | folders | beside it | links late, p99 | real fsync, p99 | `seen_ms.p99` |
| --- | --- | --- | --- | --- | --- |
| 400 | on disk | simulations and two live worlds | 21 ms | 918 ms | 2,264 |
| 400 | in memory | a simulation on 21 threads | 16 ms | | 190 |
| 1,200, cells of 200 KB | in memory | simulations on 12 cores | 815 ms | | inf, and 5,992 violations: the audit went unanswered |
| 1,200, cells of 200 KB | in memory | nothing | no warning | | 177 |

The lab warned in the first three. We did not find out why the disk was so slow: an earlier run of 400 on it had a p99 of 186.

## Not measured

The lab on more than one real machine, and so the size of its parts at 40,000 peers, for which `checker.md` has only an extrapolation. Copying 2 MB cells, which crawled on a starved machine, was later as fast as in
`sim` on a calm one, at 200 and at 400 peers (`../docs/PERFORMANCE.md`).
