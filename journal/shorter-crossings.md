# Shorter crossings, and births that fewer wait for

**Problem.** A crossing took eleven trips and three syncs. A first sail to an unborn island took three lookups in a row, an election and some polling, and was at times refused after four seconds.

All figures are `cross_ms`, p50 / p99, from single simulated runs with 60 KB cells. Each has 400 to 1,500 crossings, so a p99 rests on a handful.

## Crossings

| each on top of the last | trips | `evening` | `worldwide` |
| --- | --- | --- | --- |
| Before (500 and 600 peers; the rest have 300) | 11 | 351 / 652 | 782 / 1,564 |
| The player asks the destination too, over a connection that is kept open. Each step is sent twice. A commit of the last 5 s stands for the reservation | 8 or 10 | 292 / 536 | 602 / 1,168 |
| Groups and forwarders near their players, which is a change of its own | 8 or 10 | 245 / 474 | 425 / 1,068 |
| **Only a commit of the last 80 ms stands for it** | 10, and 8 into a busy cell | 275 / 481 | 461 / 1,000 |
| The target | 6 | 230 / 400 | 350 / 1,000 |

The target is missed. The three parts of the second row were not measured apart. The last row prices the memory at 30 ms in `evening`.

**What failed.** The plan was to answer from memory unless pings had shown a voter missing. But a coordinator learns of five deaths only after some 350 ms. A fault test killed a majority,
and 230 ms later its coordinator let a player depart for the frozen cell. Nothing was lost, but that crossing should have been refused, and the player would have waited until the cell resumed.
Some such window always exists, between the answer and the arrival. We chose not to triple it.

**A wrong guess:** that the view would be the slow part. In the five traces of border crossings that we read, it came before the avatar, so the feed is unchanged.

**The cost.** A player who has stayed 12 s pings four coordinators every 12 s, unless in a crowd. Each such cell greets its neighbours every 90 s.

### Voters answer the traveller

- The session reply goes ahead as a draft, and the traveller lands on the receipts of the destination's voters. That saves one trip. They call the traveller during the reservation, so the handshake is done by then.
- Where sessions are open, as on the way back, each of the destination's voters writes to its disk and tells the source that it is fit. That takes two trips for four. The answer is fresh, which memory's was not.
- The traveller asks for the view as soon as the source has named the destination.
- A newcomer's first cell looks for its home while it is being admitted.

Three fresh seeds, run alternately with and without, for 60 s with 200 KB cells. The parts were not measured apart, and the runs with them also had the [savings of packets](peer-cost.md#a-quiet-cell).

| `cross_ms` | p50 before | after | p99 before | after |
| --- | --- | --- | --- | --- |
| `evening`, 1,000 peers | 263, 261, 258 | 234, 231, 228 | 518, 505, 444 | 475, 478, 468 |
| `households`, 1,000 | 334, 330, 334 | 303, 299, 299 | 646, 718, 766 | 624, 782, 684 |
| `worldwide`, 2,000 | 432, 422, 430 | 391, 386, 393 | 1,248, 1,220, 1,212 | 1,104, 1,088, 1,152 |

`worldwide`'s `join_ms.p99` went from 2,508, 3,223 and 3,100 to 2,296, 2,771 and 2,516, of some twenty joins a run.

**Built and left out:** the destination takes the avatar on the receipts of the source's voters, which would save one more trip. An outsider's count would then move an avatar, and such a count had [just been wrong](bug-295-short-list-of-voters.md).
It came back with signatures and a model, as [certified deliveries](certified-deliveries.md).

### The slowest tenth

We read the messages of the slowest crossings in both scenarios. None of those waited for a batched follower, as far as we could tell, and one seemed to have lost a packet. They waited for:

| cause | what it cost in `evening` | mend |
| --- | --- | --- |
| The destination had handed over within the last 12 s | A redirect, and handshakes with the source and the player: 130 to 240 ms | The former coordinator tells those who keep a route to it. They greet the new one and tell their players at once. |
| The source handed over during the crossing | Its successor looked the destination up: 110 to 160 ms | An action that is sent again brings the way. |
| A sail to a far cell | A lookup of 80 to 210 ms, and a handshake of 90 to 130 | The voter who answered the lookup passes the offer on. The player looks too, and a stranger is sent the view unasked. |
| At the median, the reservation | Four trips, since the destination's voters had no session with the source | A lived-in cell's voters keep those open, and the source counts their receipts. |

`cross_ms` p50 / p99. One seed, 400 peers, 60 KB cells and some 700 crossings a run, so a p99 rests on seven.

| each on top of the last | `evening` | packets a second | `worldwide` | packets a second |
| --- | --- | --- | --- | --- |
| Before | 228 / 432 | 72 | 383 / 1,052 | 94 |
| Handovers are told, the player looks, the view goes unasked | 223 / 412 | 75 | 380 / 852 | 94 |
| Certified deliveries, which are a change of their own | 214 / 417 | 78 | 367 / 854 | 99 |
| Offers are passed on, sessions are kept open, receipts count | 206 / 414 | 81 | 338 / 766 | 100 |

The parts of a row were not measured apart, but for passing offers on. In a world of 200 with sessions of four minutes, that took the median of some 38 sails from 353 to 330 ms.

**`evening`'s p99 is its sails.** They are one crossing in a hundred, and took 408 to 534 ms in the last row. Of the 715 others, four took over 400. So the p99 falls on either side of 400 by how many newcomers a run has.
The lookup is what is left, and nothing can begin it sooner, since a client names the far cell only as it sails.

**A wrong guess:** that voters could dial the destination once the crossing had begun. Behind routers the handshake mostly ends too late.

### What could still be done, none of it built

- *The source freezes the avatar while it asks,* and delivers as soon as the answer comes: two trips less, with a fresh answer. A later coordinator must then deliver, and only the first may abort.
  That one could do both, so this does not go with certificates.

## Births

A world of 1,000 cells that grows from 2 to 200 peers in 80 s:

| each on top of the last | p50 / p99 |
| --- | --- |
| Before | 516 / 4,024 |
| All that is listed below, together with the crossings above and quicker joins | 364 / 1,372 |
| One who sails from a crowd, and so looks for the way alone, asks the parent at once too | 354 / 888 |

- **Neighbours are born ahead,** once somebody has stayed 12 s. Most visits last three, and would each beget three more cells. Among fewer than nine they are not, since all would host them.
- **The parent is asked while the lookup runs,** and is given the peers that it has found.
- **The search for founders waits for no silent minority** ([263](bug-263-first-sail-is-refused.md)), and the call for founders not for the last two, who are recruited later.
- **The parent's entry puts the best coordinator first.** It stands at once, as after a handover, and holds the offer until it has won. To appoint it without a vote would save two trips more,
  but a birth that an earlier release had begun could then have two coordinators in one epoch.
- The parent's word on the founders stays hearsay, or one of its voters could divert a traveller to any of its children.

A first sail still waits for its birth, about 0.8 s here. With more peers the lookups are longer.
