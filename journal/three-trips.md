# Three trips: voters answer the watchers

## The problem

An action made four one-way trips: to the coordinator, to the followers, back, and out to the watchers. The [breakdown](../docs/BREAKDOWN.md) put nine tenths of `seen_ms` in their distance.
The last two carry no new decision. An entry is committed once a majority holds it, whoever knows.

## The design

The coordinator applies each entry to a second state as it proposes it, and sends the events to the watchers as a *draft*. Each follower that acknowledges the entry sends them a *receipt*.
A watcher shows the draft once a majority's receipts agree with it. The coordinator's own batch follows as before, so nothing here is ever repeated, and whatever is lost costs one trip.

`models/src/restart/receipts.rs` puts such a watcher beside the restart model, in three scenes of 6.5, 13.0 and 3.6 million states. Each of four guards is needed. The least obvious is about restarts. A coordinator voids
an acknowledgment when it hears that its sender came back on an old disk, and a watcher hears nothing. So it counts only receipts whose senders all knew of the same incarnations.
`Bug::ShowBeforeMajority` shows a draft one receipt early, and the judge catches it.

## What it gains by itself

Simulated, 400 peers, one minute, seed 811, before groups were placed near their players:

| | `seen_ms` p50 / p99 | `by_another_ms.p99` | packets a second | share of the uplink |
| --- | --- | --- | --- | --- |
| `evening`, before | 125 / 174 | 163 | 54 | 1.13% |
| with receipts | 103 / 142 | 144 | 67 | 1.30% |
| `worldwide`, before | 281 / 475 | 456 | 61 | 1.31% |
| with receipts | 230 / 425 | 384 | 77 | 1.67% |

Crossings, copies and durability are as they were. The price is a quarter more packets, a handshake between each prompt voter and each watcher, and a second state at the coordinator.

## Choices

None of these rivals was built.

| chosen | in place of | why |
| --- | --- | --- |
| The coordinator names whom to notify | Followers read the watchers from the state | A quiet cell's followers do not apply its log. And the coordinator can now choose for each entry, with nothing to keep in step. Naming them every time made an append 258 bytes long, so they are named when they change, and every 4 s. |
| The draft waits for the coordinator's own sync, and is its receipt | A draft at once, and a receipt later | It saves a packet. The way through a follower has a sync and two last miles more, so the draft is first anyway. |
| A voter dials a watcher at its first receipt | It dials on arrival | A player who does nothing costs nothing. The first action in a cell takes four trips. |
| A hundred receipts a second for each voter, in cells of up to eight | All cells | Receipts grow with the square of the crowd. |

## Not built: two trips

Lending a lingering player's peer the right to order entries, or Fast Paxos, would save the first trip too. The model of distances gives that a sixth of the median and nothing of the p99, which is made of
players who share a cell across an ocean.
