# A rush on weak hosts

**The problem.** In `world-fair` fifteen players a second sail to a cell whose nine hosts have just sagged to 2 Mbit/s. The gate refused some 47 of them, and an eighth of all players waited over 2 s.

All figures are simulated, with the light model of QUIC. The *small fair* is `world-fair` with 280 peers, of whom 240 gather in 16 s. **The gate's own size was not run.**

## The floor

| what the coordinator sends for one arrival | KB | could be |
| --- | --- | --- |
| The view and its attachment | 17 | 0, by a relay |
| The avatar, its session record and its certificate: 1.2 KB, to eight followers | 10 | 2.4, with two copies |
| Handshakes with the player, the source and a witness | 5 to 7 | the same |
| Answers to lookups, routes, the receipt and the session reply | 5 | 3 |

That is near 40 KB, and about 11 at best. Fifteen a second at the floor take three quarters of such a line before anybody has acted. A certificate is half of the second row, so one half as long would save 6%.
So the cell has to move, and all that counts is how soon. That took 8 to 12 s.

## What the traces showed

- **The coordinator believed in its old line** for one to two seconds. The first dozen views filled its router, and each step of the relief then waited half a second there, or was lost.
- **An arrival was charged 6 KB when it was let in,** and the rest when it was too late to say no.
- **Those who were put off were forgotten.** They counted neither in the forecast nor as candidates, and nobody told their sources of a handover.
- **The steps were in series:** copy, admit, snapshot, promote, remove the tenth voter, give notice, hand over. In between, a second recruit or a handover to another weak host began it all again.

## The design

[ARCHITECTURE.md](../docs/ARCHITECTURE.md#crowds-and-overload) has it. Each cell of this table is refused sails / arrivals over 2 s, of about 230. The parts of a row were not measured apart.

| the small fair, each on top of the last | seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Before | 134 / 182 | 68 / 126 | 11 / 75 | | |
| A queue that charges the whole cost. A rush recruits from it, and hands over on the promotion | 3 / 43 | 31 / 94 | 1 / 39 | 0 / 26 | |
| The recruit is admitted while it copies, and sources dial it ahead | 5 / 42 | 2 / 48 | 6 / 39 | 0 / 29 | |
| The line is taken for a thin one until a probe has answered | 0 / 20 | 0 / 33 | 4 / 39 | 0 / 9 | |
| Holders race for the last chunks, and 10 Mbit/s waits for no relief | | 1 / 36 | 0 / 15 | | 0 / 9 |

In the last row a strong peer coordinated after 1.9, 2.2 and 3.0 s. Seed 2 lost a second by handing over to a host that had yet to measure itself, and a run with 930 peers lost two by a relief with 5 Mbit/s.
Each now has a guard.
Two fresh seeds, with all of it: `stalled_players` fell from 0.114 to 0.025 on one. On the other, which had that handover, it fell only from 0.171 to 0.125, and six sails were refused.

**Wrong guess:** that overlapping the steps would be the large gain. It gained nothing while the router was full.

**Not built:** smaller certificates, for the reason above. And a longer wait in place of a refusal, since a player is promised to be back in play within five seconds.

## The first second

The story in `rushes` has sixty sailors on such hosts. On five seeds of sixteen somebody waited over 2 s. Traces showed four causes.

- **The first arrivals were paid for at the old rate.** So the reading let three more in, and the line was full for a second. They are now charged again when the sag is found.
- **The queue came before the rush was noticed,** and the cell went to a voter that had yet to measure itself. A coordinator that arrivals have just shown a sag now keeps the cell for a second.
- **Nearly every entry brought a checkpoint,** to keep the recruit's snapshot short. A rush's snapshot is short anyway.
- **A roll call was sent only once,** and no next entry mended its loss. That cost one seed 0.8 s. Entries now go reliably while a relief is awaited.

| sixteen seeds, parts not measured apart | a strong peer coordinates | the longest sail |
| --- | --- | --- |
| Before | 1.6 to 3.1 s | 1.5 to 3.0 s |
| After, twelve of them fresh | 1.4 to 1.9 s | 1.3 to 1.9 s |

**Wrong guess:** that the recruit was slow to vet its entries. They were waiting for the coordinator's line.

## An upload at a crowd's coordinator

[Handing over at once](crowd-failover.md#on-household-lines) had failed when all nine hosts sagged together, since the successor believed in its old line. It now doubts that as a rush's coordinator does, so the rule is back.
Four seeds hand over within 2 s, without an election. With nine sagged hosts the successor then handed on to a voter that was overrun and still claimed 10 Mbit/s, which lost four seconds. Such a claim no longer counts.

That was luck: the story of nine sagged hosts then failed on three seeds of five. Each row is on top of the last, and gives the seconds until a strong peer coordinates for good.

| | the story's seed | seed 4 | seed 5 |
| --- | --- | --- | --- |
| Before | 16.4 | over 19 | 7.2, and failed |
| The first probe is awaited. A sag overruns the line before that is back, and an upload did so on no seed of twelve | over 19 | 7.6 | |
| The voters of an overrun coordinator may probe beyond their credit, once a minute. Without any, the successor had gone on claiming 10 Mbit/s | 11.1, and failed | | 10.2 |
| No such handover while a much stronger recruit is coming. Its snapshot counts as spare capacity, so the queue had seemed unexplained | 8.6 | 7.3 | 8.6 |

A coordinator that has no probe under way, as when it lacks the credit, still takes a sag for an upload.

## While a hasty crowd pours in

In the gate's `own/overload` up to 1,800 commands queued for six seconds. The rate was found from above, by an arithmetic that knows nothing of arrivals. Hasty players are now held to four actions a second until the arrivals end.

| `taken_seen_ms.p99`, one seed | 0 to 10 s | 10 to 20 | 20 to 30 |
| --- | --- | --- | --- |
| Players who are seen to be hasty are held to six a second | 808 | 2,408 | 526 |
| So are those of any full cell, whose arrivals get 45% of the line | 1,088 | 582 | 389 |
| Four a second, and a successor keeps the rate | 1,002 | 710 | 368 |

The first row failed at the handover. The players kept to the old rate, so the successor saw no haste.

Neither of the other two was kept as it is. An inherited rate left a strong successor counting as full for ten seconds, which failed the story of nine sagged hosts. And a cell that had been full for a moment
would have held ordinary players for as long as anybody came. So a full cell that has seen no haste falls to four a second at each queue, and relaxes from there.
**With that the whole run has 710, for 792, and still misses its 500.** Its slices of ten seconds: 1,300, 1,044, 526, 582, 740, 818, and then under 400.

## After a failover among 900

The election takes 0.5 to 0.6 s. The rest of the wait is the backlog, which drains at the quarter of the successor's line that is spare. It now sends no drafts until it knows its rate, which was not measured by itself.

**Built and dropped** (`f9de07ea`): followers pass the log on while the successor catches up. One seed, whose runs differ in more than this:

| | answers later than 600 ms | `crowd_back_ms.p99` |
| --- | --- | --- |
| Without | 3,419 | 538 |
| For three seconds | 2,163 | 638 |
| For two | not counted: a queue of 1,000 stood for three seconds | 620 |

Both times the root grew from about 30 children to over 40, after a dozen leaves had complained, and was overfull once it sent every copy again. That growth is the thing to mend first.

## What is left

- Those who set out in a rush's first second still arrive after two to four.
- One failover makes 1,400 to 3,400 answers later than 600 ms, and `world-fair`'s p99 allows about 2,800.
- The crowd's median was 309 to 351 on three seeds, where 320 is allowed. It goes with the round trip and the disks of the coordinator's majority, and a crowd's voters are not chosen for that.
