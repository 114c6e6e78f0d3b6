# Work that nobody waits for

## The problem

The mean peer of `evening` is to take 0.4 of `24302c33`'s processor time, send 50 packets a second, and sync 8 times. [Two attempts](a-fraction-of-the-cost.md) had gained nothing measurable.
This time we counted what causes each turn of the peer, and let what is in no hurry ride on a turn or a sync that happens anyway. [Huge pages](huge-pages.md) make each turn cheaper.

## The count

Simulated `evening` with real QUIC, 400 peers and cells of 200 KB, seed 9001, from 60 to 80 s, with temporary trace lines. One run of each.
Each change acts on a row of its own, so the rows show what each gains by itself. A datagram is counted as a turn, though a real peer reads about one in five together with another.

| a second, for the mean peer | before | after | by what |
| --- | --- | --- | --- |
| **Turns** | **83.0** | **77.1** | |
| for a datagram | 58.9 | 59.1 | See below. |
| for the end of a sync | 10.2 | 8.7 | Unhurried writes |
| for the deadline of an unhurried write | 0 | 0.4 | |
| for QUIC's timers | 4.0 | 3.5 | A drafted batch is sent once. |
| for a ping | 2.5 | 0.6 | It leaves up to 150 ms early, if the peer is awake. |
| for an action's second copy | 1.1 | 0 | It leaves with the first, on a clean line. |
| for the chores | 1.0 | 0 | They are done up to 200 ms early. |
| for a chunk that the scrub has read | 0.9 | 0.2 | Eight are read at once. Each also woke the chunks' thread. |
| for replicas' timers, clients and all else | 4.4 | 4.6 | |
| **Syncs** | **10.3** | **8.8** | Unhurried writes |
| Bare acknowledgments | 4.6 | 4.0 | A drafted batch is sent once. |
| Packets in the whole timed run | 65.7 | 64.0 | |
| `seen_ms` p50 / p99 / p999 | 77.2 / 117 / 180 | 77.5 / 118 / 186 | |

The 59 datagrams were: appends and their answers 16.5, receipts 10.6, pings and pongs 6.5, acknowledgments 4.6 and another 1.9 without a session, drafts and batches 4.0, actions with all second copies 2.5,
chunks and views 2.3, lookups and routes 2.7, checkpoints and heartbeats 1.8, and bandwidth probes 1.5.

A real peer made 1.0 polls, 0.65 reads of the socket and 0.55 settings of its timer for each wake, and 13 calls for each commit, beside the lab's 9 (`strace` of one peer for 12 s).

## On real peers

Two live worlds of 110 peers with cells of 200 KB ran at the same moment, for 40 s after 40 s of warm-up. One had `bd9865ea`'s code, and the other that with this work and huge pages. Both were development builds.
The machine had several times more work than cores, and on the first and last seed it starved both worlds, so `seen_ms` says little here.

| the mean peer, old / new | seed 9011 | 9012 | 9013 | 9014 |
| --- | --- | --- | --- | --- |
| percent of a core | 1.99 / 1.64 | 1.68 / 1.36 | 1.72 / 1.43 | 1.90 / 1.63 |
| wakes a second | 73 / 66 | 79 / 67 | 76 / 69 | 67 / 62 |
| syncs | 11.8 / 9.4 | 10.6 / 8.9 | 10.6 / 8.9 | 10.8 / 9.3 |
| packets | 88 / 81 | 62 / 54 | 63 / 61 | 79 / 74 |
| `seen_ms` p50 | 132 / 134 | 108 / 109 | 114 / 113 | 130 / 130 |
| `seen_ms` p99 | 2,936 / 1,624 | 144 / **179** | 220 / 196 | 1,420 / 994 |

That is 14 to 19% less processor time. **The three targets are still missed.**

## Against `24302c33`

Live, in turn on a quiet machine of 32 cores, on seeds 8401 to 8403, with thin LTO and cells of 200 KB. Each commit ran under its own lab. `15b018af` has every change since, so this is not the gain of this work alone.
`evening` had 600 peers, for 40 s after 50 s. `rush` had 800, for 50 s after 25 s, with `players = 450`, `over = "15s"` and `for = "40s"`. The machine was 26 to 45% busy, and no run had a violation.

| | `24302c33` | `15b018af` |
| --- | --- | --- |
| **`evening`:** percent of a core, mean | 1.50, 1.53, 1.42 | 1.16, 1.27, 1.21 |
| the same at p99 | 4.5, 4.5, 3.8 | 3.7, 3.9, 3.6 |
| packets a second | 78, 79, 74 | 65, 70, 63 |
| syncs | 10.5, 11.0, 10.4 | 8.8, 9.2, 8.8 |
| wakes | 102, 102, 97 | 80, 82, 77 |
| memory, MB | 8.9, 9.2, 8.9 | 6.4, 6.4, 6.3 |
| `seen_ms` p50 / p99 | 83.3 / 125, 81.5 / 123, 81.3 / 118 | 83.8 / 127, 82.3 / 124, 82.3 / 122 |
| `cross_ms` | 223 / 357, 216 / 385, 217 / 341 | 220 / 359, 218 / 360, 220 / 346 |
| `join_ms`, of five or six | 770 / 885, 756 / 893, 612 / 873 | 690 / 808, 658 / 713, 578 / 985 |
| `failover_ms` | 494 / 581 of nine, 427 of one, none | 538 / 579 of seven, none, 492 of one |
| **`rush`:** `crowd_seen_ms` | 143 / 293, 163 / 258, 154 / 568 | 155 / 223, 168 / 226, 165 / 292 |
| `cross_ms` | 350 / 3,040, 351 / 3,224, 796 / refused | 423 / 3,160, 367 / 2,664, 582 / 4,160 |
| refusals, all `destination_unavailable`, and the crossings | 0, 0, 55 of 695 | 0, 0, 2 of 628 |
| handshakes an arrival | not counted | 1.16, 0.96, 1.14 |
| percent of a core, mean | 1.42, 1.44, 1.38 | 1.05, 1.05, 1.04 |

The mean peer of `evening` takes 0.82 of the time, against a target of 0.4, and **packets and syncs miss theirs too.**
In every pair `seen_ms` is a little worse: by 0.5 to 1 ms at p50, and 1.5 to 4 at p99. In every rush the crowd's p99 is better, and its p50 is worse by 4 to 12 ms. We did not look for the causes.

## Unhurried writes

A write is put off for up to 200 ms if nobody waits for it, and then mostly shares the sync of another cell's action (`group/src/slack.rs`). Nothing is said before it is durable, as ever.

- **A quiet cell's tick** was 13% of all entries.
- **The notices that follow a crossing,** in a cell without players, were 5%, and go to all nine.
- **The slow followers' batches.** Each was a race, which has to be run at once. A quiet cell now races every ten seconds.
- **Checkpoints.**

The coordinator says which entries are unhurried, since only it knows whether an empty entry is a tick or answers a question. A lying one can only slow its own cell, which it could before.
The price is that a watcher whose cell has gone quiet asks after it 200 ms later.

## A drafted batch is sent once

This was [tried before](peer-cost.md#fewer-ticks-and-pings), and undone since a watcher that lost both the draft and the batch waited for the next entry. Now the draft or any one receipt makes it expect the batch, and it asks after 150 ms (`feed/expected.rs`).
A burst that takes the draft, all receipts and the batch is mended only by the next entry. A link that has lost a ping in the last minute gets the batch twice, and reliably.

## A busy peer with 10,000 cells

The tour drove every replica once in ten seconds, unless the peer was idle. With 10,000 cells that led its profile. Once a whole tour has found a coordinator in every cell, the next ones look in on only 640 of the sleeping cells each, in turn. Any news of a peer ends that.
Three real peers at play, with the old and the new build side by side for 90 s on a busy machine, took 3.3% and 2.0% of a core each. The new one also had the other changes of main in that quarter of an hour. A peer with up to 640 cells is not affected.

## Tried and undone

| | result |
| --- | --- |
| Acknowledge at once when no write is under way (`bf5a4267`, undone in `c5f996ac`) | 2.3 fewer timers, and 0.6 more packets. A packet costs a send, a wake-up and a read, so we judged it even, and kept the simpler. |
| Acknowledge every 16 packets of a copy, and not every 8 | With 2 of 60 peers crashed and cells of 2 MB: 139 packets a second for 143, and `repair_s` p50 / p99 of 11.2 / 17.9 for 11.4 / 16.5. One seed, and main had moved between the two. |

## What stands in the way

- **Packets.** Appends, answers, receipts, drafts, batches and actions are 33 a second, and none can go without costing `seen_ms`. Pings are 6.5 more. The other 19 are a dozen kinds of 2 or fewer.
- **Syncs.** Actions and the urgent entries of crossings make 1.05 entries a second. Six disks take each at once, and all nine take every race and every change of members.
- **Time.** By a profile with call graphs, what a wake costs whatever it is for is about a quarter of all time: the poll, the read, the clocks and the flush. So each wake that is saved is worth 0.3%.
  Driving replicas takes 18%, the links' reading 12%, dispatching 9%, the log 7% and sending 8%. All of those are [cold](huge-pages.md).

Not built: a second socket for datagrams that need wake nobody, such as acknowledgments and all receipts but the last. By that figure it would gain under a tenth, and only on Linux.

## Wrong guesses

- **"A file born at each commit is 15% of the time."** The whole commit is now 7%, and that file 2.9%.
- **"`Host::on_receipt` matters."** It did look at every replica, which was 0.3%. The tour's building a Raft node for each parked replica that it passed was as much. Both are gone.
- **"Most acknowledgments are of batches."** A quarter of the batches stay reliable, since their cells have twelve players or have just had a newcomer. The rest of the acknowledgments are of some thirty kinds of message.
- **"A ping may always go early."** Late timers are how a peer learns that it is starved, so one ping in five waits for its timer, and all do once any time has been lost.
