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
