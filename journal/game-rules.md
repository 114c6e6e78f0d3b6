# Rules that are cheap to broadcast and hard to break by accident

## The problem

Three demands pull on the game's rules, and none is about fun.

- Every event goes to every watcher. The design's model fits 900 players into home uplinks at 16-24 bytes an event,
  and not at 100.
- Bots act open loop on a late view, alone or 900 to a cell, from empty hands. A run fails above 5% of actions against
  the rules, and measures the wrong workload if the wanted deed is often impossible.
- Watchers keep a view current from events alone, and a checker audits every item from events alone.

## What was chosen

These were reasoned from the demands. The alternatives were not built.

| choice | instead of | because |
| --- | --- | --- |
| The cell changes its view and satchels only through `View::apply` and `Satchel::apply` | separate server and client code | The two cannot drift. The ledger is the independent check on both. |
| Walks, regrowth and the lapse of offers are functions of the tick | events on arrival, regrowth and expiry | Only a finished craft wakes a cell. |
| Events name a slot | the player's key | A walk is 4 bytes, not 35. |
| A node's yield is 10 a minute for each avatar present | a fixed rate | No fixed rate is both scarce for one player and enough for 900. |
| Full ground and full islands shed their oldest, inside the event that overfills them | a breach at the cap | A crowd fills 40 building sites within a second. Chests never crumble, so they do breach. |
| A craft makes its item when it begins, and a crossing finishes it | carrying timers between cells | Cells' ticks are unrelated, and the item has one owner throughout. |
| An offer holds nothing in escrow, and ends if its maker parts with an item in it | escrow | Returning escrow on expiry needs an event. |
| Cairns and shrines take any items | named materials only | Building is possible from the first item, and uses up what travel piles up. |
| An island's eight nodes are stored with it | deriving them on each load | An untouched cell is still 54 bytes, and the state holds the view as it is sent. |

## Measured

`cargo test -p driftmoor-bot --test lagged -- --nocapture`: 30 minutes of the default mix, one seed, item ids as long
as a 200,000-cell world makes them. An action lands 200 ms after it was chosen. Bytes are postcard, without the 40
bytes of a chat line, the 100 of an inscription, or the tick. Only the wanderers cross; they act once a second and the
rest twice.

| players | actions | against the rules | deed as wanted | bytes an event | items carried | last view, bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 3,491 | 0 | 99.2% | 7.4 | 14 | 4,010 |
| 30 | 105,202 | 0.01% | 99.2% | 8.1 | 15 | 6,198 |
| 900 | 3,140,519 | 0.01% | 99.2% | 9.4 | 15 | 68,174 |
| 30, with 2 s of lag | 105,261 | 0.10% | 99.1% | 8.1 | 15 | 6,293 |
| 60 wanderers in 64 cells | 107,424 | 0.01% | 98.9% | 12.7 | 14 | 4,061 |

| % of actions | walk | gather | craft | build | trade | say | cross |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wanted | 55 | 20 | 6 | 4 | 5 | 7 | 3 |
| 1 | 54.8 | 21.8 | 5.5 | 4.5 | 5.1 | 8.3 | |
| 30 | 56.6 | 21.3 | 5.4 | 4.2 | 5.2 | 7.2 | |
| 900 | 56.7 | 21.3 | 5.5 | 4.1 | 5.2 | 7.2 | |
| wanderers | 55.2 | 21.0 | 5.0 | 4.1 | 5.1 | 7.0 | 2.7 |

Among 900, a walk is 4 bytes, a gathering 10, a craft 26 and then 9, a building 37, an offer 18 and a swap 23, and
48,341 of 68,716 offers were accepted. Each of a crossing's two events averages 115 bytes, most of it item ids: that
is why bots carry little. About 3.5 KB of a lone player's view is 64 lines of chat.

In a release build on a shared machine, one run of 500,000 actions each:

| avatars | `advance` and `act` | `View::apply` |
| --- | --- | --- |
| 1 | 164 ns | 44 ns |
| 30 | 276 ns | 49 ns |
| 900 | 481 ns | 52 ns |
| 4,096 | 618 ns | 70 ns |

## What went wrong first

- **Offers named their addressee by key** (c81d80b), since slots are reused and a gift must not go to a stranger. I
  guessed that offers would be rare. But most of a crowd has one out, and its view was 79,073 bytes. Offers now name a
  slot and are withdrawn when it is vacated, which costs a pass over the avatars at each departure. With the next
  change, that made 68,174.
- **Bots replaced their offer whenever they had nothing to accept.** The default mix hid it (0.05% among 900), but
  two players who only traded snatched offers from each other's hands: 11.92% against the rules. A bot now leaves an
  offer alone for 10 s, keeps the offered item out of its spending, and drops or picks up meanwhile: 0.26%.
- **A yield of 6 a minute** left a player who only gathers with nothing to do for half of their actions (41% as
  wanted). At 10 it is 69%, and the default mix is unchanged.

## Limits

A crowd's view is about 75 bytes an avatar with its offers, 32 of them the key. Absent avatars stay in the state for
ever, at about 50 bytes and 7 an item. Chests have no locks, and anybody may paint over the mural.
