# When a crowd loses its coordinator

**The problem.** The first `evening` at 40,000 peers had one busy cell that refused forty actions a second for its last ten
minutes. `peak` at 1,200 peers collapsed for minutes too. No answer was wrong, but nothing brought the cell back. Killing the
coordinator of 900 players reproduced it every time. All figures are simulated.

Everybody did at once what is right for a cell of three. 900 players asked three members each who coordinates, three times a
second, each question with a handshake. The winner of the election had 2 Mbit/s. It greeted everybody, took a command from
each, and built a new tree, in which anybody who had missed a batch needed a view of 70 KB. Being late, it was asked again.

## Options

| | |
| --- | --- |
| Brakes: ignore knocks while the uplink is full | Built first (`141ceb4`). 300 players came back after 5 to 15 s, and 900 never did. |
| Send actions up the tree too, so that the coordinator knows only its relays | Not built. It would make a failover cheap by adding a fifth and sixth hop to every action. |
| **Leave the successor nothing to do** | Chosen. |

## What the successor is spared

- **Building a tree.** The relays are in the cell's state (`Command::Crew`), and a leaf says where it hangs. Nobody moves.
- **Being asked.** In a crowd, players wait to be called, and the successor calls the roll at the pace of its uplink.
- **Being weak.** A crowd's group has two seats that go by strength: the coordinator's and its heir's. (A large crowd's now has [four](crowd-among-strangers.md).)
- **Handshakes.** The heir probes every player once in ten seconds, for about 90 small packets a second.
- **Views.** Followers keep the last seconds' events, so the new root can feed a child that is behind it.
- **Commands.** A knock by somebody who is already in changes nothing. It only waits for the next entry.

| `crowd_seen_ms.p99` in ten-second slices | before | with the death, 5 s in | next | next |
| --- | --- | --- | --- | --- |
| 300 players, brakes only | 189 | 4,208 | 222 | 196 |
| the same cell's third death | 215 | 9,056 | 5,808 | 227 |
| 900 players, brakes only | 231 | inf | inf | inf |
| 900, the list above | 203 | 3,360 | 253 | **inf** |
| 900, and the three fixes below, two seeds | 239, 199 | 2,224, inf | 230, 232 | 229, 214 |
| the same, a tenth of all peers dying too | 211, 234 | 1,908, 2,832 | 237, 240 | 200, 203 |

The `inf` in the fifth row is actions refused as overload while the backlog was worked off.

## The collapse had a second cause

With the failover mended, the cell fell over fifteen seconds *later*, at a planned handover to a recruit with cold
connections. Three things turned a stumble into a fall:

- **A parent sent a child all that it lacked at once.** The links drop what has waited two seconds, which made new gaps, which
  were asked for again. Now each child has a cursor, and a parent pours only as fast as its uplink drains.
- **Answers to repeats crowded out the events.** One trace had 200 KB a second of answers beside 5 kbit/s of events. A peer that
  is backed up now answers nothing that will be asked again, and players repeat less and less often.
- **Handshakes were not counted,** since they are the transport's. They overflowed the router, and the gauge took a 16 Mbit/s
  line for 1.6.

One more cost 100 ms of p99 for ten seconds: a recruit catching up was sent 256 KB of log ahead of the events.

## Wrong guesses

- That a dead coordinator was the disease. It was only the commonest trigger of an overload that fed itself.
- That six seconds of history are plenty. They were counted in ticks, which go on during a stall. A relay that fell out of its
  parent's history needed a view, and then so did each of its children.
- That a weak coordinator should always hand over to a less weak one. Each handover began the recruiting of a strong one afresh.

## What is left

If the coordinator dies just after all eight followers' uplinks have been cut to 3 Mbit/s, unknown to them, 300 players
take 20 to 30 s to get back under 300 ms. They see everything, late.

## On household lines

**The problem.** In the gate's `household-festival` a successor with 9.8 Mbit/s inherited 29 relays from one with twice that, and 1,450 commands queued for three seconds.
All figures here are simulated at 1,000 peers, from one seed. The short `world-fair` gathers its crowd in 45 s, and kills the coordinator 13 s later.

Traces showed four causes.

- **The standby was weak.** A seat went to a better player only if that saved as much as a handover must, which is 40 ms among 900. Twice the uplink saves 23.
  Half as much uplink again now needs to save only 10. A successor that is weaker all the same narrows the root at once, and not after the roll.
- **Everybody was answered.** A call brought a session request, and that an assignment and a reply, neither of which told a relayed player anything. A player whose view is fresh now says how far it has got.
  It gets a reply only if the cell has not got so far, which would be a fork, and an assignment only if it must move. What is left for each player is the call and the transport's acknowledgment.
- **Healthy relays were dismissed.** In the first second, 43 complaints cost ten of 38 relays their duty. Complaints now count only after that second.
- **The tree was rebuilt for the backlog's rate.** One with twelve relays or more now rests for two reviews.

| | before | after |
| --- | --- | --- |
| Short `world-fair`, the first two mends: seconds until the queue has drained | 4.0 | 1.5 |
| the same: `saved_within_1s` | 0.955 | 0.990 |
| The gate's `household-festival`, all four: `crowd_seen_ms.p99` | 1,676 | 311 |
| the same: `crowd_back_ms.p99`, `saved_within_1s` | 680, 0.9875 | 279, 0.9990 |

They were not measured one by one, and these runs still had the low bar for seats that is described below.

**Not built:** sending the news down the tree. A call is about as long as the acknowledgment that the player's next action costs anyway, and comes a hop and a commit sooner.

**A handover's notice** was as long as it takes to dial the crowd that was forecast. A host with 2 Mbit/s and 50 players so waited 3 s. It now goes by those who are there.

**What failed.**

- Handing over before the tenth voter is dropped, to save a commit. The successor saw under 32 players, took itself for the voter to drop, and gave the cell back to a weak host. `cross_ms.p99` went from 2,744 to 8,352.
- The low bar for any better standby, and not only a stronger one. One `world-fair` got a near majority by it (p50 274). Another copied the cell again and again (376, and a p99 of 1,084).
- Handing over at once on an unexplained queue, but only after seven seconds in office. An upload then moved a crowd of 120 within 1.2 to 1.8 s on eleven seeds of eleven, though one seed of the story needed a second election.
  But when all nine hosts sagged together, the successor still believed in its old line, and committed nothing for three seconds. It would have to measure itself before it stands.

**When all nine hosts sag together.** With the mends above, that story failed even without the last rule. The successor was chosen before it had measured its line. Then entries of 8 KB took seconds beside a recruit's snapshot, the followers
disowned it, and the snapshot began again. Smaller entries in that state brought the strong coordinator after 10.8 s in place of 13.7. Waiting two seconds for the followers' figures, and not one, brought it after 7.0. A coordinator that sags alone now keeps its crowd for that second too.

**An upload at the coordinator.** Its story now passes, with 1.15, 1.998, 1.998 and 1.02 s of the 2 allowed. No mend that was kept aims at it, so that is luck and no margin.

**What was left,** until [rushes](rush.md) were taken up. A crowd that forms on weak hosts waits three seconds or more for a strong one, and each of the seven steps of that passes a full router. Those arrivals decide `cross_ms.p99` and `stalled_players`.
On the gate's seed it took seven seconds, and 25 crossings were refused where 2 had been. Among fewer than 32 players, a new coordinator does not know that a crowd is forming.

`homes::a_coordinator_that_loses_a_fifth_of_its_packets_hands_over` now fails with twelve players. Loss is measured by pings alone, about five a second, and in fifteen seconds that mean reached 0.15.
A line counts as strained from 0.25. Doubling what a loss counts for did not help, and was dropped.

## Whole classes of bad lines

In `own/line-classes`, voters on fibre reported delays of 200 ms whenever the mobile players' lines faded, and the crowd changed its coordinator eight times in 80 s.
A peer took three late partners in a row for a queue on its own downlink, and a busy peer meets that by chance all the time. A queue now has not lasted if six of the last sixteen packets were on time.

| 300 peers, the first 135 s, one seed | `crowd_seen_ms.p99` | `others_seen_ms.p99` | `saved_within_1s` | `stalled_players` |
| --- | --- | --- | --- | --- |
| before | 1,152 | 1,752 | 0.9865 | 0.19 |
| A leaf that complains goes to the root, and a root on fibre has up to 200 children | 1,364 | 2,028 | 0.9847 | 0.22 |
| That, and the downlink's mend | 506 | 598 | 0.9946 | 0.12 |

**Wrong guess:** that leaves on bad lines, chasing one new relay after another, were the main cause. The second row showed no gain by itself.
