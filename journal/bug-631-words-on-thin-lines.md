# 631. The voters' words overran thin lines

**Found by** two stories of `repairs`, with 14 players on uplinks of 400 kbit/s. Both passed, or failed as expected, before [the words](a-majoritys-word.md). **Mended in part.**

**How it showed.** At two actions a second each, and before any fault, most actions ended `unknown` or were refused.

**Cause.** The coordinator's queue made words late, and each late word cost more messages. A watcher who asked had all voters asked, and was then sent each word by itself. Each repeated action cost up to sixteen messages.

**Fix.** A coordinator that is short of uplink sends those who have asked one bundle with each batch, and asks the voters for them at most once a second. Behind a queue it has one repeat in eight borne out. A watcher's first question to it comes without one for the route.

| in the story's seconds 30 to 40, at all peers | before | after |
| --- | --- | --- |
| messages about words | 9,799 | 2,172 |
| copies of actions | 2,249 | 276 |
| batches | 270 | 1,084 |

Those are of a first version, which had no repeat borne out behind a queue, and so might never confirm one. In it no action of that story was `unknown`. The changes were not measured one by one.

## A second attempt

The trace showed what the first had missed. On such lines the cell has relays, and the root sent each of their children its words in a datagram of its own. So the tree saved it nothing.

| change, each on top of the last | the first story |
| --- | --- |
| A majority's codes are joined by exclusive or: about 30 bytes for 60 or more | Five voters after 240 s |
| The joint word goes down the tree, and a relay gives each child its code | Seven voters |
| The player asks for the words on a retry's `saved`, and only if no event will show it. One question for words brings them for half a second, and not five. | It passes, unchanged |

Repair gets only what the game leaves of the line, which was 30 kbit/s. So each 10 kbit/s that the words gave up made it a third faster.
In the second story the messages about retries' words went from 3,958 in 50 s to too few for the list of kinds.

**Left.** The second story is still an expected failure. The log now fills the line before any fault, events starve behind it, and players repeat their actions. The words are a tenth of the events' bytes there.

## The two stories at 400 kbit/s fail again

They passed before [the new rules for handovers](who-coordinates.md), the second with 10 of its 240 s to spare. We then ran them on seeds 1 to 5, which had not been done. Earlier code was not run on the other seeds.

| passes of five | three voters lost | four |
| --- | --- | --- |
| As it is | 1 | 1 |
| A handover does not end the router's draining | 1, with the same endings | 1, with the same endings |
| A rescue's trickle is an eighth of the line, and not a twelfth | 3 | 1, and three of the failures are actions that waited |

In one traced failure the log and the events took 135 and 130 kbit/s, which is more than copies may fill the line to. So the learners got only the trickle, 33 kbit/s. Neither change was kept, and both stories are expected failures.

## Both pass again, on five seeds

**Wrong guess:** that the learners' share was too small. A trace of each append showed that they had 70 kbit/s, and that it was wasted. There were four causes.

1. **Copies of what had yet to leave.** A learner's appends yield to the events, and wait for seconds. The heartbeat that chased it went ahead of them, and each answer had Raft queue the same append again: one learner was sent the same entries twenty times in 20 s.
   A member that is far behind is no longer chased while its entries wait for our own uplink.
2. **Three learners shared what only one could use.** The log grows by about 28 kbit/s, so three gain nothing on it with 70. A cell without a crowd that cascades now admits the next recruit once the last has caught up.
3. **A handover among equal lines.** The check of an owner's limits handed a busy cell on without the [hold-down](who-coordinates.md). Three deaths lower the cell's own traffic for a second, and that was enough. It now asks what the score asks.
4. **A second one, to an open peer.** A peer that is reached through a forwarder counts 600 ms against a coordinator that is not known to be open. In this world nobody has a router. Now that counts only if one of the two has a symmetric router.
   Leaving out only the dead changed nothing, so a living peer had taken that detour, probably round the coordinator's queue.

| seconds until nine vote, of 240 allowed | three lost, seed 1 | four lost, seeds 1 and 2 |
| --- | --- | --- |
| Before | an action waits over 5 s | six voters after 240 s, on seed 1 |
| All but the first | 122 | seven voters, and 179 |
| All but the second | 110 | eight voters on both |
| All but the third | an action waits | not run |
| All but the fourth | an action waits | 213 and 162 |
| **All** | 109 | 213 on seed 1 |

On seeds 1 to 5, three voters took 109, 145, 144, 131 and 121 s, and four took 213, 162, 201, 210 and 185. The longest wait of an action was 1.3 s.

`so_does_one_whose_players_leave_nothing_of_any_line`, an expected failure of [462](bug-462-learners-never-catch-up.md), passes too, on its own seed. On seeds 2 and 3 the overload already stops a writing that sets its scene.

**Left.** A snapshot of 75 KB still takes 27 to 52 s at the trickle, which is three quarters of each replacement. Fourteen players at four actions a second still overrun their cell.

A second reader (a model) saw that a learner which has halted, or is too old, would have held the one place for as long as play lasted. Such a learner no longer counts. That has no test.

## Painters on 1 Mbit/s

The swarm's seed 51092000001 at `e183f359` ends in `collapse`: an action is refused with `no_majority` before any fault. It is this overload, with the wrong reason of 771.
Eighteen players in one cell each paint 1,302 bytes a second, and every uplink has 1 Mbit/s. Before the first fault, warm-up included, 1,047 outcomes were `saved`, 258 `overloaded`, 29 `no_majority` and 8 `unknown`.

At 46 s the coordinator admits a learner, its uplink's delay rises to 220 ms, and at 48 s it hands over. The successor's is 574 ms at once. Several peers take it for down, and it hands over too at 53 s.
The refusals are all of seconds 51 to 56, but for three in the warm-up. Why each peer chose that reason was not traced.
