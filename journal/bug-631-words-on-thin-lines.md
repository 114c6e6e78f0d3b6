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
