# One controller for a cell, and one score for its coordinator

**The problem.** Four limiters predicted bytes, and none saw the processor. A crowd whose coordinator was short of processor time collapsed (623, K20, K34), and so did `busy-machines`.
All figures are simulated and from one seed, unless they say otherwise.

## The floor

| for the coordinator | bytes sent | datagrams, both ways | processor, at the lab's 55 µs a datagram |
| --- | --- | --- | --- |
| An action, at least | 60: one copy of the log and one of its event | 1 | 55 µs |
| An action in a heavy crowd | 160 | 1 | 55 µs |
| An action in a light crowd | 470, and 20 for each child past four | 3: it comes twice, and is acknowledged | 165 µs |
| An entry, with 36 children, before | | 16 for the followers, 36 batches, and about 25 acknowledgments | 4.2 ms, or 17% of a core at 40 a second |
| The same now | | 52 | 2.9 ms, or 11% |

## Where a coordinator's time went

A live coordinator of 195 players was profiled for ten seconds. The kernel had 25%, allocation and copying 12%, QUIC and TLS 13%, the links 8%, and the group 6%.
The game's rules, serde and BLAKE3 had 6% together.

**Wrong guess:** that encoding and hashing the view twice was the cost. It is now done once, which can save 3% at most at that size. The cost is datagrams.
A coordinator of 60 players who made 40 actions a second handled 3,800 a second, and 1,400 of those were its children's acknowledgments.

So a crowd's batches are sent once. The next batch shows a loss, and the child subscribes again from where it is. That takes about as long as QUIC's own repeat.
A crowd therefore commits within 150 ms of any event. **Alone, that took the 3,800 to 2,480.**

Live, with 195 players, the coordinator took 17.6 and 7.9% of a core, where the old program took 22.5 and 18.0%, run in turn on a machine with a load of 60. **That does not show a half.**
The crowd's p99 was 368 and 1,076 ms, against 294 and 568. In the second pair the coordinator most likely took the busy machine for its own limit, and made fewer entries.
So a limit now needs turns that are late for three quarters of the time, and one that is met only once is forgotten in four seconds. That was not run live again.

## Seeing the processor

Nothing tells a peer its share of a core. It sets a timer after a burst, and takes what it handled while its turns came late for its limit (`net/processor.rs`).

| each on top of the last | 623: 60 players, all with 500 datagrams a second | K20: the nine voters with 300 |
| --- | --- | --- |
| Before | 45, 62 and 63% saved | collapses |
| Batches once. The limit spaces entries, narrows the tree and counts in the score. No player of a crowd probes in a hitch | no action lost in the first 20 s | collapses |
| Players wait by their coordinator's lateness. Assignments are paced | 100, 100 and 78%: each handover stalled the cell | 5 and 18% |
| A successor doubts its own processor, paces its roll and warns its partners. The loop below | passes, and so does K34 | 33 and 12% |
| After two limited coordinators the cell stays where it is | passes | 38 and 60% |

**What buries a coordinator is its partners' alarm.** One turn of 480 ms brought 320 probes, which made the next turn two seconds long.

**K20 is still open.** A voter learns of its limit only by coordinating, so the crowd cannot tell the starved voters from a healthy recruit. With 300 datagrams a second the successor copes in one scene.
In the story's it spends ten seconds on session requests and doubts. Next: hand over only to one who has shown that it can handle the crowd's datagrams.

## The loop

`coordinator/throttle.rs` replaces the rate of `capacity.rs` and all of `rationing.rs`, at every size. It takes the wait from the uplink's queue, the processor's late turns,
the relays' backlog, and how slowly the queue of commands drains, which shows the disks. The queue for arrivals stays, and so does the arithmetic that chooses the copies of the log (`load.rs`).

| 48 players who offer three times too much, where 1,690 in five seconds is the best that was offered and taken | saved |
| --- | --- |
| The interval follows the wait and its growth, like PIE | 576 |
| With a bounded error, and a quicker relaxing | 733 |
| The interval follows the measured fill, and the wait is a factor on top. A very heavy cell spaces its entries fully | 1,179 |
| A follower no longer retires from a crowd whose log fills its line | 1,995, but a quarter of them late |
| Players take an announced interval at once | the story passes |

- **Steering by the wait's growth failed.** An entry of 8 KB takes half a window on such a line, so the growth was mostly noise.
- **The players relaxed more slowly than the loop,** which wound the interval down to 30 ms and then overshot.
- **A small crowd made 100 entries a second,** where the arithmetic assumed 40. Their headers took a third of a full cell's line.
- **Not enough for long actions:** a mean wait that stands for four windows. Their queues come and go, so one such action that meets a long wait counts for two windows.

## Small copies of the scenarios

They have 330 to 400 peers and crowds of 250 to 300, and seed 7301. The first two have lines a third as fast. They were run before the last mends of the next section, and the full sizes were not run.

| | before | after |
| --- | --- | --- |
| `own/overload`: saved a second, and the p99 of what is taken | 1,483, 391 ms | 1,638, 397 ms |
| `frenzy`: the crowd's p50 and p99 | 212, 316 | 218, **370** |
| `household-festival`: calm p99, failover, crossings' p99 | 265, 629, 1,700 | 239, 617, **2,576** |
| `busy-machines`: the crowd's p50, and crossings refused | 9,760, 11.5% | 154, 0.14% |

In that `busy-machines` the starved coordinator kept its crowd for eight seconds, and on an earlier build for five. It gave notice of a handover, and its next turn came after the notice had run out.
It now gives none once a turn has waited 200 ms.

## The score

`host/leadership/score.rs` has the one score and margin. The hold-down of `reigns.rs` replaces the term of a restless cell and the hold for a repair, and the two brakes for thin and strained lines are now cases of it.
A rush's relief, the flight from an upload and the lagging disk are still rules of their own.

- **530** was no matter of rationing. The coordinator was behind a router, and its forwarders gave it a quarter of their thin lines. That now counts in the score. A long action that is overdue also holds back those behind it, where they can still be refused.
- **731:** a queue under 60 ms was no strain, so the hold-down did not apply, and yet it counted in the score. Seven players' cell changed hands ten times in a minute. Any queue of its own is now held.
- **621:** the first lost probe no longer cuts the estimate if five others answered. That is not enough: the story passes or fails with small shifts of timing.
- **622** had two causes at its later seeds. The relief was dropped as soon as it was admitted, and it is no longer recruited if its branch would get no vote.
  And **730:** a relief was recruited by the suspected uplink but handed to by the confirmed one, so one coordinator recruited five in turn and kept the cell for eight seconds.

## It is not less code

| without tests | lines before | after | constants before | after |
| --- | --- | --- | --- | --- |
| The limiters, with the arrivals and the copies of the log | 721 | 899 | 63 | 57 |
| The handovers | 589 | 684 | 29 | 29 |
| The processor's limit | | 130 | | 11 |

K35 was not taken up.
