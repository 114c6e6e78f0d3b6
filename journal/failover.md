# Failover and handover: a named standby

## The problem

A failover took 1.2 s: 0.75 for the verdict, and then a pre-vote, a vote, an opening entry, handshakes with the players, and their actions again.
[Electing on suspicion](noticing-a-death.md#electing-on-suspicion) had been dropped, since a line that fills looks like a death.

All figures are simulated, from one seed unless several are given. The worlds are small, with sessions of three or six minutes, so each row rests on 20 to 35 deaths.

## A death

| `failover_ms` p50 / worst | `evening`'s network | `worldwide`'s |
| --- | --- | --- |
| before (300 peers; 80 below) | 1,232 / 1,401 | 1,972 / 2,508 |
| The coordinator names a standby, who stands on silence. Players keep a session with it and send it their late actions. Voters answer a pre-vote once they too have missed the coordinator. The winner feeds the players unasked. | 716 / 957 | 1,404 / 1,987 |
| Lateness is timed by the coordinator's own answers, a late action has all voters probe at once, and the first actions do not wait for the opening entry's answers | 602 / 709 | 1,112 / 1,631 |
| Silence counts from when the late action's entry was due | 546 / 694 | |
| With voters near the players, and receipts (other changes) | 526 / 666 | 830 / 1,238 |

Only a cell with players is taken on silence. The verdict still decides who loses a seat, so a mistake costs one election and no copy.

**Telling a queue from a death.** A queue takes time to build, so the first to miss an answer soon gets it, and takes its alarm back (`link/src/silence.rs`). The standby
withdraws during its pre-vote. With 45 uploads among 100 peers, needless elections were 6 without that, and 0, 1 and 1 with it.

**Wrong guess:** that any late action shows silence. One that is late because of a queue has still made an entry, which the standby has had. Counting those gave 7 and 1.

**Not built:** one round that both elects and appends. It would save a round trip of about 65 ms, and change what a ballot promises.

## A handover

Unless it is in a hurry, a coordinator names its successor five round trips ahead, so that the players have sessions with it. With the order it tells them to send their
actions there, and the successor holds those until it is elected. What else still comes to the old coordinator is answered once it knows who won.

## An upload that begins

A TCP flow fills a router of 500 ms in about 0.55 s, and then overflows it for a second. The coordinator notices after 0.6 to 0.9 s, so its order meets the worst of that.
The same three runs, whose players meet as many uploads as those of `shared-line`:

| | `stalled_players` | needless elections |
| --- | --- | --- |
| The order is sent twice, and repeated by QUIC | 0.085, 0.098, 0.020 | 0, 1, 1 |
| Repeated to all voters every 120 ms, as datagrams | 0.019, 0, 0.049 | 5, 6, 6 |
| That, and the scheduler spaces all datagrams (dropped) | 0.028, 0.020, 0.128 | 4, 4, 7 |
| Repeated to all every 80 ms, and voters pass it on | 0.009, 0.020, 0.088 | 5, 7, 5 |
| Sent reliably, repeated to one voter every 25 ms, and passed on | 0.047, 0.029, 0.049 | 6, 0, 1 |
| That, with the mend under "A crowd" and with other changes | 0.019, 0.029, 0.108 | 2, 1, 4 |

The rows differ by less than the seeds do. Traces chose among them: a full router takes the first few packets of a burst. Six cells that repeated together sent the same few first each time, and one cell's hundred orders were all lost.

**Tried and dropped:** believing a queue as soon as two partners' answers show that it is no stall. It gained about 70 ms, and the order still met the overflow.

## A crowd

A death costs a crowd of 400 on three continents 0.7 to 0.8 s until it commits again. A planned handover to a voter who had yet to dial the players cost it 2.6 s. So a named standby
now dials them with a third of its uplink, and the notice lasts that long.

An upload at a crowd's coordinator passed for the crowd's own load, so the order came after 1.2 to 2.9 s. We tried handing over at once on a long queue beside a line that is a third unused, and it came after 0.7 s.
With 150 players and two or three such uploads, `stalled_players` went from 0.67 and 0.19 to 0.45 and 0.005, and needless elections from none to 2 and 1.

When all nine hosts sagged together, that rule passed the crowd through five of them. Even one such handover, before the others had measured themselves, kept the crowd from playing within 15 s, so the rule was dropped.
The standby had also spent its budget of bandwidth probes, on one every ten seconds, so it alone still claimed a good line and was chosen twice. It now measures once.

Those elections took two epochs. In a story that failed likewise, a repeat of the order told the successor of one more committed entry, which ended its campaign with every vote granted.
Such news now ends a campaign only if the log has a change of the configuration. The first seed then had 0.28, and still two handovers that took two epochs, which we did not trace.

## A backlog that had drained

The outside check saw failovers of 4 to 5 s just after a voter's restart. A peer remembered its longest delay for ten seconds, and waited that much longer at every step of an inquiry.
That is right for a queue in the router, which cannot be seen and comes back. But the same figure held the scheduler's backlog, which is known exactly, and which a partner's ping overtakes anyway.
The two are now kept apart. After a burst of two seconds a peer had not convicted a dead partner within 5 s, and now does within 0.3 s of the others.
We did not stage the check's own case again: twelve plain restarts on real processes, before the mend, were each followed by a failover of 0.4 to 0.9 s.

**Wrong guess:** that pauses had come to slow a failover again, since two tests said 2.0 s against 1.2. They read the voters once a second, and their control crashed its victim in a world
so young that pings were still frequent. Timed exactly from the first missed ping, it takes 1.3 s after pauses and 1.0 without.

## What is left

- After an upload has begun it still takes 1.3 to 2.3 s to move a cell, and `shared-line` misses its 0.02. The order cannot leave before the router has overflowed. Only an election without it could be quicker, and that is a needless one.
- An upload at a crowd's coordinator stalls a fifth to two thirds of all players. In six seeds with 120 players the successor was elected after 1.0 to 2.9 s, and the longest silence was 0.7 to 2.0 s.
  Even an order given after 0.6 s took 1.2 s more to get through the router.
- In the gate's `household-festival`, 900 players on thin lines took 4 s to get over their coordinator's death. [That has since been traced](crowd-failover.md#on-household-lines).
- A crowd that forms on weak hosts waits up to 5 s to get in.
- The cost in packets was not measured apart from other changes.
