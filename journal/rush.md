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

[OVERLOAD.md](../docs/OVERLOAD.md#when-a-crowd-forms) has it. Each cell of this table is refused sails / arrivals over 2 s, of about 230. The parts of a row were not measured apart.

| the small fair, each on top of the last | seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Before | 134 / 182 | 68 / 126 | 11 / 75 | | |
| A queue that charges the whole cost. A rush recruits from it, and hands over on the promotion | 3 / 43 | 31 / 94 | 1 / 39 | 0 / 26 | |
| The recruit is admitted while it copies, and sources dial it ahead | 5 / 42 | 2 / 48 | 6 / 39 | 0 / 29 | |
| The line is taken for a thin one until a probe has answered | 0 / 20 | 0 / 33 | 4 / 39 | 0 / 9 | |
| Holders race for the last chunks, and 10 Mbit/s waits for no relief | | 1 / 36 | 0 / 15 | | 0 / 9 |

In the last row a strong peer coordinated after 1.9, 2.2 and 3.0 s. Seed 2 lost a second by handing over to a host that had yet to measure itself, and a run with 930 peers lost two by a relief with 5 Mbit/s.
Both are now ruled out, and were not run again.

**Wrong guess:** that overlapping the steps would be the large gain. It gained nothing while the router was full.

**Not built:** smaller certificates, for the reason above. And a longer wait in place of a refusal, since a player is promised to be back in play within five seconds.

## An upload at a crowd's coordinator

[Handing over at once](crowd-failover.md#on-household-lines) had failed when all nine hosts sagged together, since the successor believed in its old line. It now doubts that as a rush's coordinator does, so the rule is back.
Four seeds hand over within 2 s, without an election. With nine sagged hosts the successor then handed on to a voter that was overrun and still claimed 10 Mbit/s, which lost four seconds. Such a claim no longer counts.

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

## After a failover among 900

The election takes 0.5 to 0.6 s. The rest of the wait is the backlog, which drained at the quarter of the successor's line that was spare. For its first two seconds it now has followers pass the log on, and sends no drafts.
On one seed, 2,163 actions were answered later than 600 ms, for 3,419. That run's election was also 0.15 s quicker.

It shared the log for three seconds. The tree was then sized for the room that this left, and `crowd_back_ms.p99` rose from 538 to 638. Hence two.

## What is left

- Those who set out in a rush's first second still arrive after two to four.
- One failover still uses up nearly all of the late actions that `world-fair`'s p99 allows.
- The crowd's median was 309 to 339 on three seeds, where 320 is allowed. It goes with the round trip and the disks of the coordinator's majority, and a crowd's voters are not chosen for that.
