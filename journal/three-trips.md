# Three trips: voters answer the watchers

## The problem

An action made four one-way trips: to the coordinator, to the followers, back, and out to the watchers. The [breakdown](../docs/TESTING.md#where-an-actions-time-goes) put nine tenths of `seen_ms` in their distance.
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
| At first, a hundred receipts a second for each voter, in cells of up to eight | All cells | Receipts grow with the square of the crowd. |

## Larger cells

With 20 and 175 players we [only tied with etcd](etcd.md). Twenty took four trips, like etcd, and 175 took five, through a relay.

- **Up to 31 watchers all get drafts.** The fixed hundred receipts a second became a tenth of the voter's own uplink, over all its cells, and a fifth of the coordinator's for drafts.
- **In a crowd the relays under the root get them,** while the load is light and that fifth suffices. Their children are then no later than the root's own.
- **Under 200 players, distance counts in full when a coordinator is chosen.** It had counted half from 32 on.

The comparison's scenario, simulated with modelled QUIC, `seen_ms` p50 / p99 on seeds 8401 to 8403:

| | | packets a second, mean |
| --- | --- | --- |
| 20 players, before | 114 / 154, 154 / 192, 156 / 200 | 55, 51, 55 |
| with drafts | 86 / 121, 123 / 151, 99 / 127 | **174, 183, 182** |
| 175 players, before | 150 / 204, 140 / 185, 148 / 312 | 75, 75, 75 |
| with drafts for relays | 125 / 160, 144 / 184, 158 / 210 | 84, 86, 85 |
| and distance in full | 125 / 160, 130 / 168, 138 / 184 | 84, 86, 84 |

In the fourth row the relay's hop had gone from the breakdown in all three runs, but two had ended with a remote coordinator. Twenty players triple their cell's packets, which fills 8% of the busiest uplink.
From 32 watchers until there are relays nobody gets drafts: a voter would send 2,000 receipts a second.

### A relay must not pass a draft on early

Its children believe whatever the coordinator has signed. With a signed draft, a lying relay could show them an action that is then lost.

| option | |
| --- | --- |
| Trust the relay | Any player can become one. |
| Voters sign their receipts, and the relay passes five on | 320 bytes a batch, which would double a stream, and 200 signatures a second for each watcher to check. |
| **The signature is under a key that is split among the followers** | About ten bytes in each notice and receipt. The children see no change. |

A false share spoils the signature, which the relay checks, and the coordinator's batch comes a trip later. Shares know nothing of incarnations. So a lying relay could still be early for an entry that a
majority had on disk, if one of that majority then came back on an old disk and the coordinator died too.

[Two trips](two-trips.md) were measured, and not kept.

## Five friends, in their browsers

`npm run clicks` times a chat line from the key press until it is in each other friend's page, on real peers behind the lab's default lines. Alternately on a quiet machine, seeds 51 to 53, 200 sightings each:

| ms | p50 | p99 |
| --- | --- | --- |
| `aef3d4e` | 133, 116, 120 | 202, 203, 185 |
| `b26c730f` | 105, 100, 97 | 208, 199, 174 |

The median gains a sixth. The p99 rests on two sightings and shows no gain. The browsers had no GPU, and we did not trace the slowest.
