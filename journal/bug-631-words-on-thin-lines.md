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

**Left.** Both stories are expected failures. In the first, the log's traffic filled the coordinator's line for some seconds during the repair, and no events left. Its source was not traced.
In the second, at four actions a second, the cell is still overrun, and the watched action gets no `saved` in 300 s. The story does not repeat one that is `unknown`.
