# Why players stalled in ordinary homes

## The problem

With the [network layer](network-layer.md) rebuilt, `households` met its p99 and still missed `stalled_players` by a factor of three. `shared-line` missed it too,
`household-festival` held on one seed of two, and a world with a tenth of its peers open seemed to collapse. We traced every action that took over two seconds to its
coordinator and its line. There were five causes, and we had guessed none of them rightly.

All figures are from `sim` on the light model of QUIC. "Small `households`" has 600 peers for three minutes, with twice the share of lines sagging.

## A copy hits a line that sagged while it was idle

The estimate of an idle line is stale, and a copy began at 70% of it. Into 0.5 Mbit/s that is fourteen times too much. The router then dropped nine packets in
ten for seconds, the handover's among them.

| small `households`, seeds 1 and 2 | `stalled_players` | `seen_ms.p999` |
| --- | --- | --- |
| Before | 0.032, 0.041 | 1,052, 1,284 |
| A [handover of one message](handovers.md#one-message-never-called-off) | 0.027, 0.034 | 854, 1,220 |
| And [thrifty replication](thrifty-replication.md) | 0.039, 0.046 | 1,184, 1,420 |
| **And copies begin slowly, and a queue of our own is drained** | **0.008, 0.013** | **712, 802** |

A copy now goes no faster than twice what has lately left without meeting a queue, as in TCP's slow start. A queue that is ours is waited out, since sending a tenth less than the line
carries takes five seconds to empty it. The last row also believes a queue at once if it is longer than a stall. We did not measure those three apart.

**What failed:** cutting the estimate to 600 kbit/s whenever the router overflowed, without waiting for a probe (`98411f7`). On 200 peers with a hundred sags, p99 was 328 with it and 295 without, and
as many players stalled. It also kept a sag behind a 50 ms queue from ever being measured.

## A player under an upload follows a new coordinator

Each trip through that player's uplink takes half a second, and a new coordinator took three: the handshake, the action, and the subscription. The subscription now goes
with the action. A candidate opens its sessions to the players while the election runs. And a cell is not moved for a few milliseconds' gain while one of its players has a slow line.
With [shared verdicts](noticing-a-death.md#sharing-the-verdict), that took `stalled_players` from 0.044 to 0.018 in `shared-line` at 600 peers, on one seed. It was 0.024 before any change here, so the draw matters as much.

## The hundred lookups a second

A hidden peer that does not answer a call is searched for, in case its go-between has changed. The hosts of a gathering crowd were only slow. Each caller then searched, and a
search for a host's key ends at the other hosts. A forwarder now says whether it is in touch with the peer, and if it is, nobody searches and the verdict waits.

The coordinator did the same to itself. Its questions waited behind its own handshakes, timed out, and were asked again of more peers: 2,600 in seven seconds, on 2 Mbit/s.
No question is now repeated before it can have left. And a crowd is foreseen from its first second, so its weak coordinator recruits at once and does not hand it to another weak one.
With cells of 100 KB, a strong player took over 5.5 s after the first arrival, where it had taken 10 to 11.

With 2 MB it still took 22 s on one seed. The followers hurried a copy only for 32 players, whom the coordinator never let in. They now hurry it when their coordinator is strained, and three seeds took 7 to 11 s.

## A crowd's failover

- **Its followers heard no alarm.** They are recruited from the players, and share no other group with the coordinator. Other cells of the dead peer had elected at 0.7 s, and the crowd at 1.5.
  A follower now probes when the log pauses.
- **The new coordinator sent two snapshots of a megabyte to members,** in the class of views, which took half its line for three seconds. They now go as copies, unless the crowd waits for their receiver.
- **It refused the actions that had piled up,** taking them for overload.

With 900 players, `crowd_seen_ms.p99` over the minute of the death went from 2,224 to 1,508, and those who stalled from 0.38 to 0.04.

**Wrong guess:** that the megabytes were repeats to a slow forwarder. That led to the next fix by luck.

## Few open peers

The collapse was a cold start. When all peers boot together, the go-betweens' lines fill with handshakes, members that were never heard are declared down, and their groups copy
through the same forwarders. Nothing told a sender that its copy was being dropped there, so it repeated it at its own full pace. `households` with 10% open and 35% symmetric, at 400
peers, over the minute after the warm-up:

| seed 1 | `seen_ms.p99` | `stalled_players` | `needless_elections` |
| --- | --- | --- | --- |
| No needless searches | 11,520 | 0.10 | 81 |
| And no verdict on a peer that its go-between knows, and no handshake kept until it is repeated | 1,220 | 0.07 | 17 |
| **And a session slows its bulk under heavy loss** (`link/src/transport/backoff.rs`) | **361** | **0.01** | **1** |

Seed 2 gave 336 and 335 for the last two rows.

## Crowd sizes

Four of the six sizes lay between 24 and 48, and are now one, 32. The one at 100 said when a player behind a relay holds back its probes, and being behind a relay is enough. Two are left.
The crowd's stories pass unchanged.

## What failed last: handing an overrun crowd on at once

One sag under a crowd of 55 was half of all stalls in a run of `households`, since a crowd's coordinator waits a second for the voters to measure their lines. Handing over at once (`d555896`) took `stalled_players` from 0.027 to 0.026,
which shows nothing. And it broke the story of nine hosts that fall to 1 Mbit/s together: the crowd went to another weak host, which could let nobody in and so knew no recruit. It is removed, and a strong player takes over 8.5 s after the fall.

Before we removed it, we tried three ways to keep the overrun coordinator from proposing more than its line carries. None brought the relief sooner, and under each the followers deposed it for its silence.
A trace showed 90 KB a second of appends, many of them repeats, and no events at all. The repeats were [mended later](bug-68-weak-and-lucky-tests.md).

## What is left

[PERFORMANCE.md](../docs/PERFORMANCE.md) has the full sizes. Their reports name `937d971`, which is that commit before a rebase, so they include the rule that was removed.

- **A coordinator's line sags: two seconds, give or take.** It takes 0.5 to 0.9 s to see the queue, 0.5 for the handover to pass it, and 0.5 to elect and call the players. Only [electing on suspicion](noticing-a-death.md#electing-on-suspicion) would be quicker.
- **Needless elections under an upload.** In the run that we traced, most followed a handover to a voter whose own upload had just begun, and whose campaign outlasted the others' patience. Waiting longer for a candidate that has our vote, and letting votes pass while the router drains, took one seed from 37 to 23.
- **A gathering crowd waits for a copy of 2 MB and an image,** through 2 Mbit/s lines. A strong player that could coordinate before it has the chunks would save most of that.
