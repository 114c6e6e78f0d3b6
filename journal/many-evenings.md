# A game of many evenings, on the same small events

## The problem

After [homesteads](homesteads.md) the last goal was 40 hours of waiting and two minutes of acting. Sailing was free, so trade was pointless. Every island was one
disc, a neighbour with 14 players looked empty, and the 2 MB cell existed only in the lab. All of that had to change without making an event larger, since a
festival sends each to 900 watchers.

## What was chosen

[GAME.md](../docs/GAME.md) has the rules. The alternatives were reasoned, not built.

| choice | instead of | because |
| --- | --- | --- |
| Work is standing still: the avatar's walk is the timer | a `busy_until`, or an event for beginning | No state and no byte more. The checker can hold a gathering to it from the view alone. |
| A creature is a node whose spot is a function of the tick | moving creatures by events | They cost nothing, and a sleeping island needs no catching up. |
| A shore is five waves, from two bytes | a bit for each tile | A walk stays 4 bytes. The event names the waypoint and the view brings it ashore, so `answers` needs no view. |
| Ground is chunks, and lists of dabs in the view | an action that carries the new patch | A stroke is 2 bytes a dab and needs no chunk. The 12 KB go through the log once in 192 dabs, and nobody can plant ground that no dab made. |
| One mechanism, stages, for the workbench, forge, tree and spire | longer recipes | A recipe must fit a satchel of 40. Stages need no new items, and show progress. |
| Twice as fast on your own land | regions too large to cross | It makes trade pay without keeping friends far apart. |
| Wind is a number on the avatar | paying for a crossing in items | A crossing is not signed. A forged one wastes wind, and no item. |
| A letter is posted by its writer's peer to the reader's home cell | a transfer from cell to cell | That cell exists, and follows from the key. Filing is idempotent and commutative, so it needs no record of senders. Letters hold no items. |
| Neighbours are polled for a view of about 1 KB | subscribing to them | A festival's four neighbours would each be sent its whole stream. A crowd polls no more than eight players would. |
| One flag in `World` | a second set of rules for the lab | The lab runs the same code, and its scenarios keep their meaning. |

The platform gained `peek`, `post` and that flag, and the trait two methods with defaults.

## Measured

A bot that plays well (`cargo test -p driftmoor-bot --test career -- --nocapture`), in each of six biomes in three worlds. Hours are of acting, and leave out
sleeping until a crop is ripe.

| | workbench | forge | World Tree |
| --- | --- | --- | --- |
| alone | 0.6 | 3.6 to 3.9 | 18.8 to 19.5 |
| six who trade | | | 10.3 to 12.1, which is 36 to 46% less |
| the same, if each also waits for the slowest at every market | | | 12.9 to 13.4, which is about 31% less |

The lab's bots, as in [homesteads.md](homesteads.md):

| players | against the rules | bytes an event | last view, bytes |
| --- | --- | --- | --- |
| 30 | 0.01%, as before | 8.1, as before | 6,229, from 6,222 |
| 900 | 0.01%, as before | 9.4, as before | 68,163, from 68,156 |
| 60 wanderers | 0.01%, as before | 12.7, as before | 4,047, from 4,040 |

A well-used island is 1.98 MB of ground and a view of 14 KB.

`scenarios/own/reshaping.toml` has 600 peers on 3,000 islands of 2 MB, and one deed in five is a stroke. With patches settled at 48 dabs, it kept every promise, and missed three of `evening`'s lines:
`seen_ms.p99` is 325, `failover_ms.p99` 3,576 and `repair_s.p99` 79. Each settling puts 12 KB in the log, so patches are now settled at 192 dabs.
With 200 peers for 8 minutes those figures are then 204, 1,413 and 49, and only the last still misses, against 30. That run is smaller, and replication had become thriftier
meanwhile, so it does not show how much the change alone gained. The likely cause of the slow repairs is untested: a copy asks each holder for one chunk at a time, and an island
is 160 chunks where a logbook of its size is 32. Counting that window in bytes should mend it.

## What went wrong

- **The tiers took eight minutes.** I had priced the forge as a recipe, and guessed at an evening. The bot had the best pick at 0.13 h. Stages were there for the tree, and
  the workshops now use them.
- **A friend on a new island stayed invisible for 96 s.** A peer that has failed to find a cell leaves it alone for two minutes, which suits keeping routes warm. Each `peek`
  now searches once, and the page asks again when it sees somebody set off that way.
- **A cairn could eat the best pick,** since it takes any one thing. It no longer can.

## What is left

- Nineteen hours is 11,000 actions, and most are gathering. It is long enough, but no person has played it through to say that it is varied enough.
- The bot sails with what it carries, and does not use stalls, festivals, or a friend's keys. Six friends who all share their homesteads gain much of what trade gives.
- Hills and lakes are only looked at. Avatars walk over them, and in a straight line across a bay.
- Ground is three bytes a grain, and is not compressed. Most of it would shrink tenfold.
- Each island keeps its own hour, since cells' ticks are unrelated.
- A page polls its mailbox and four neighbours, which has their replicas load their state. The lab's players do not, so that cost is unmeasured at scale. Nor do they
  read more ground than they settle, where a page reads all of it.
- Strangers can fill a mailbox's 32 places, until its owner forgets them.
