# A reason to come back tomorrow

## The problem

A script reached the last goal in 72 s. Nothing was yours, nothing happened while you were away, and no building but the chest did anything. Three things make
people return to Stardew Valley or BitCraft: a place that shows their work, something that has ripened since, and a need for what somebody else has. And ours must
cost the lab's crowds nothing, since every event goes to every watcher.

## What was built

[GAME.md](../docs/GAME.md) has the rules. The alternatives were reasoned, not built.

| choice | instead of | because |
| --- | --- | --- |
| A claim is a whole island | plots | There are 200,000. One field of the view holds it all, and common land pays one byte. |
| Only a wild island can be claimed | paying for a claim | Things are nearly free to gather, so a price deters nobody. This way nobody's work can be taken. |
| A yield is one tick, when the oldest item is ripe | an event for each | A sleeping island catches up exactly, without waking. A harvest makes one item, which is all that the checker allows an event. |
| Homesteads yield seven things that grow nowhere else | more of what is wild | A node gives ten a minute, so a garden of driftwood would be a toy. |
| Six yielding buildings, for seven kinds | no cap | Two neighbours each have something that the other lacks. |
| A stall is a chest with a price, and a sale a swap | money, or an order book | The ledger already accounts for chests. The stall never overflows, and the buyer names the price. |
| A named site is taken or refused, and no site means the nearest clear one | moving every building aside | The checker can still hold an event to its action's site. Bots name none, so a crowd has no new breaches. |
| Goals are flags on the avatar, set by events | the browser's storage | They follow the key. Only its player is sent them. |

The lab's bots are as they were (`cargo test -p driftmoor-bot --test lagged -- --nocapture`, beside the figures in [game-rules.md](game-rules.md)):

| players | against the rules | deed as wanted | bytes an event | last view, bytes |
| --- | --- | --- | --- | --- |
| 30 | 0.01%, as before | 99.2%, as before | 8.1, as before | 6,222, from 6,198 |
| 900 | 0.01%, as before | 99.2%, as before | 9.4, as before | 68,156, from 68,174 |
| 60 wanderers | 0.01%, as before | 98.9%, as before | 12.7, as before | 4,040, from 4,061 |

## What went wrong

- **A sleeping cell lost its time.** I took it that ticks run on in sleep, as the clock's comment said. They did, in memory. The first story with a garden restarted the island's nine
  hosts one by one, and of 181 s it counted 22: each had gone back to the last entry. Nothing had cared before, for nothing took over two minutes. I first meant to have
  members tell a restarted one the time. But among three friends nobody is online at night, which is just when a garden should grow. So each peer now writes its clocks down with the date,
  beside its contacts, and adds its absence when it starts, up to 30 days. A wrong wall clock ripens things early or late, and does nothing else.
- **A quick first fruit for each planting** would have made replanting the best way to farm. It is once for each avatar.
- **A story about the relay tree failed on the new draw,** when the coordinator took children from a relay with no intruder in sight. I took the story to be wrong, and rewrote it to name the children
  instead of counting them. But the tree should have stood still, and meanwhile that was mended (bb62bb3). The story is as it was.
- **The local world's bots follow the visitor** within seconds, so nobody could have been alone long enough to claim. They now leave a wild island to whoever is on it.

## What came next

The World Tree took 60 yields, which was waiting and not acting, and nothing forced trade. [many-evenings.md](many-evenings.md) has the rest of the game.
In a world founded from backups of different ages, a player whose claim was lost can still claim only that island again, and only if it is wild.
