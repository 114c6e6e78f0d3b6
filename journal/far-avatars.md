# Avatars from afar: joins and sails among strangers

**The code of this entry, `98492717` to `fb170d9c`, [was taken out again](second-rung.md#what-was-taken-out).** [A part has come back](sessionless.md#joins).

## The problem

At 4,000 peers, `worldwide` missed `cross_ms.p50` (364, for 350) and `join_ms.p99` (3,161, for 3,000). `evening` missed `cross_ms.p99` (459, for 400) and `join_ms.p99` (1,752, for 1,300). Both met those lines at 400.

We traced every message of both at 1,000 peers, for 25 s after 30 s of warm-up, while 100 more joined. So sails are three to six times as common as in the scenarios.
Each figure is from one run of seed 1, with some 770 crossings and 110 joins. A join's p99 rests on two of them, and the changes were not measured apart.

## What they waited for

| who | waited for | mend |
| --- | --- | --- |
| Nearly every join | A follower of the first cell heard the home's witnesses only after admission. | It is asked as soon as the home is found. |
| Slow joins and sails | The five peers that a lookup asked near the key were no hosts, or were hidden and far. | Where a player waits, it also goes by way of peers who need no handshake. A first cell asks ten for a home. |
| The same | Two looked for one cell, and the quicker told nobody. | The first cell tells the newcomer, and the sailor its coordinator. |
| Sails | Witnesses and the endorsement began with the offer, and the signatures went by way of the source's coordinator. | They begin with the offer that is passed on. The destination calls the signers, unless a rush has begun. |
| Joins | Two witnesses were asked, and both had to answer. | Three are. |
| Joins behind routers, by reading | A handshake with the coordinator's rendezvous peer. | The call also goes through whoever named the coordinator. Each step is sent twice. |
| Nearly all of `evening`'s slowest border crossings | The source handed over, and its successor looked the destination up. It ignored the way that the repeated action brought, since the standby's copy had come first. | The successor is told the neighbours during the notice, and takes the way. |
| Some of the slowest joins | The first cell handed over meanwhile. | A small cell puts off a handover by choice for two seconds, at most once in seven. |

## What it gained

| ms | `evening` before | after | `worldwide` before | after |
| --- | --- | --- | --- | --- |
| `cross_ms` p50 / p99 | 217 / 580 | 221 / 461 | 368 / 1,180 | 364 / 1,092 |
| The median sail, of 11 to 43 | 441 | 385 | 873 | 674 |
| `join_ms` p50 / p99 | 678 / 980 | 638 / 956 | 1,776 / 2,669 | 1,608 / 2,608 |
| Packets a second, p50 | 63 | 63 | 102 | 102 |

`evening` ran without the sixth and the last mend. Nothing was run at 4,000.
In these runs, and in `growth` below, a sail's lookup asked ten too. That was then taken back for the sake of rushes. With it gone, `evening` had 222 / 530 for crossings and 644 / 856 for joins.

`own/growth`'s first 200 s, up to 680 peers, had a `cross_ms.p99` of 944 and a `join_ms.p99` of 1,552, and refused nothing. That too was without calls through a teller, or the wait of handovers.
Before, its first 75 s had 1,076 and 1,576. Their slowest sail was from a crowd, whose player had never met an unborn cell and so waited 620 ms for a lookup to miss. Its inviter's word now counts too.

## What failed

**Sessions with the neighbours' voters, kept open.** `worldwide`'s median crossing is three steps of two trips and a sync, at about 100 ms each. On the way out the first step has up to four trips, since the destination's voters
know neither the player nor the source. So both pinged those voters every 12 s. The median went from 368 to 358. But packets went from 102 to 124 a second, and `uplink_share.p50` from 0.027 to 0.033, over its line. It was left out, and **the median still misses.**

**Wrong guesses,** which the trace refuted before they were built:

- That batched followers slow a departure. From its entry to the arrival's took 104 ms at the median, whether it went to five followers or to eight.
- That the destination's voters often say that they are fit before the source has the action. That was 14 crossings of 416.

**Two stories failed on the way.**

- In a rush on sagged hosts, the coordinator sent no bandwidth probe for four seconds, and believed in its old line. It had already sent 620 KB of them, so by reading its credit was spent. A rush now writes that debt off, and relief came after 2.2 s for 5.0.
  **The story still fails.** One sailor of seed 4 waits 2.08 s, where it allows two. That was 2.17 s while a sail's lookup asked ten. To do less ahead of need on a strained line left that wait as it was.
- When a crowd's nine hosts fell to 1 Mbit/s, entries cascaded through two followers that had sagged too. Nothing was committed for four seconds, and the coordinator stepped down in the middle of its recruit's snapshot.
  The strong one took over after 13.6 s. Nobody crosses in that part of the story. It passed again once other changes had come in, but nothing was done about that cause.

## What is left

- The slowest joins on three continents are three to five handshakes in a row with hidden peers overseas, of 400 to 1,000 ms each. The voter who answered the lookup could pass the login on, as it does an offer.
- A sail by an old route asks its former voters for three rounds before it looks the cell up. One took 1,650 ms in `growth`.
- On real machines, [one request never got a final outcome](first-rung.md). By reading, a peer answers each within ten seconds. But once that answer is `unknown`, a retry can only be saved or stay unknown, and after 40 later
  actions it stays so for good, as [the protocol](../docs/PROTOCOL.md) says. That would fit, but the transcript was not read.
- Two more stories fail since this work was merged with that on [storms](storms.md) and others: a crowd whose coordinator begins to upload, and a full cell that loses two voters. Both passed at `e72cf3a7`. Which change did it is not known. [The known issues](../docs/KNOWN-ISSUES.md) name them.
