# A successor is one cut

**The problem.** A successor took the newest copies, went back by five minutes at most, traced cargo where it could, and otherwise emptied cells. A tester (a model) found that this split trades
([512](bug-512-half-a-trade.md)) and destroyed what was carried ([513](bug-513-round-trip-empties-the-satchel.md)). Each mend was one more rule for choosing between three kinds of loss.

**The design.** Take the latest consistent cut among all the states that the copies and their logs give. Consistent cuts are closed under taking the later state of each cell, so the latest is unique.
Searching down from the newest copies finds the same cut as rolling a set forward, needs no set to start from, and can step over a gap in two cells at once.
A checkpoint does not say where a forgotten departure went, so the second rule is checked by avatars: each must be in a cell or under way.
A forgotten traveller whom any copy shows is simply delivered, so its source need not go back.

## How much survives

`survival::how_much_play_survives`: six cells, four players, 100 histories a row. Each has a set that fits, so many steps of play, and later copies: the latest of half of the cells (a folder), or one or four of each cell at random.
The judge replays each cell's own log, and demands just the items that its events made and did not use up, each with its holder. Each figure is the old code's, then the new.

| steps since the set | copies | later events kept, % | older things lost | worlds that are no cut |
| --- | --- | --- | --- | --- |
| 20 | folder; one; four | 53, 53; 69, 69; 99, 99 | 0, 0 | 0, 0 |
| 80 | folder; one; four | 29, 32; 47, 48; 88, 88 | 0, 0 | 0, 0 |
| 300 | folder; one; four | 9, 11; 14, 20; 58, 68 | 0, 0 | 1, 0 of 300 |
| 1,200 | folder | 52, 1 | 517, 0 of 994 | 95, 0 |
| 1,200 | one | 36, 0 | 454, 0 | 66, 0 |
| 1,200 | four | 78, 11 | 556, 0 | 97, 0 |

The last rows are a real trade-off. From a stale set a cut keeps almost no later play but writings, and emptying loses half of what was owned before. The cut is the default, since it is a state that the world could have been in.
If it lies over an hour and 1,000 events back, `refound` stops and offers both: `--newest` is the old last resort, without tracing. The old code is at `24302c33`, and both measurements are at `5f662444`.

## Keeping the set fresh

`copies/` kept the last round that fitted as a whole, and among travellers few do. It now keeps the copies that its latest cut is made of, and six later ones of each cell.
`survival::how_fresh_the_cut_stays` has 200 rounds a row, both with the new search:

| steps between two cells' copies | events behind, mean and most: last round that fitted | what the cut needs |
| --- | --- | --- |
| 5 | 0.1, 5 | 0.1, 5 |
| 20 | 18.7, 275 | 3.9, 39 |
| 40 | 241, 1,126 | 26, 189 |

## A stale set

The last rows of the first table cannot be bettered by a search: the latest cut is unique. Two other defaults were tried on paper.

- **The cut, and whatever was gathered since.** A plank that was traded for such a thing is then with both players, which is half a trade.
- **The newest copies, with each item kept once by its name.** An old item that no newest copy has was either used up or is in the lost part, and nothing shows which. Cells would have to list all that they ever used up, and products carry that list with them.

So the set is kept fresh instead. A small world has `copies/`. A large one has [backups that cost only their changes](backups-of-any-size.md), as often as its owner likes, and one more backup after a cell is lost keeps all play in the others.
A world of over 40 with neither had only the choice above, until it got [fresh sets](fresh-sets.md) too.

K7 has the same root. A bounded clock, such as the latest 256 departures or a clock for each bucket of cells, must suspect every cell whose own clock is low, and in a large world that is nearly all of them.

## No small change ends K7

Without a vector clock or an image, the copies do not say which cell is outdated. Cell B's copy has Ada, come from a lost cell with a table. The copies of X and Y each have a plank in a chest, and the same Lamport clock.
In one past somebody sailed to X after its copy, took the plank and made the table. In the other he sailed to Y. The copies are the same, so whoever keeps either plank doubles it in one past.
A voyage can begin in any cell, so the map rules none out. These were tried on paper:

| change | why not |
| --- | --- |
| Count the voyages that a chain needs: two ticks of the clock, not one. | It spares only the cells within one tick of B's clock. |
| Compare with B's clock at the arrival, and not at its copy. | Only B's log has that, and then B can go back and there is a cut. |
| Empty B and all that came of it, and keep the sources. | The table may be part of a building by now, so those cells would lose their buildings too. If the lost cell has no copy, nothing bounds how early they were reached. |
| Have a world of over 2,000 cells take cuts by itself. | It would end K7 for all but earlier releases' folders, and is the next step. It costs every cell two entries and a checkpoint each time, which was not measured. |

`tests::the_losses_name_every_cell_and_avatar…` checks the report in 1,000 sets of copies, with and without vector clocks. Each item of a chosen copy that is gone was in a cell or on an avatar that it names, and none of those keeps an item.
The report said that an emptied cell's copy *is* older than the others, which in K7 is only suspected. It now says "may be".

## What stays, and why

- **The clocks, where there is no cut.** One lost cell that many came through leaves none. To go back before their arrivals would undo the world, and to empty only direct sources [doubles items](backups.md#the-options).
  A backup's images are spared by their cut number, so K7 is left only for folders.
- **Entries that no copy knows to be committed (K9).** We meant to leave them out. But just after a player is told `saved`, no folder knows that the entry is committed:
  `transfers::a_new_world_has_a_line_that_was_saved_though_no_folder_knows_that_yet`. To keep one that was never saved only settles an `unknown`, which either way is a right answer.
- **K8.** After an earlier release's partial rollback the old world itself has the item beside its product, and a faithful cut has both.

## Wrong guesses

- That any missing cell makes a backup partial. Cells are born ahead of need, so a sound stopped folder among thirty friends was refused for one that nobody had entered. Only visited cells count now, but for a successor's, which may have come whole.
- That a cell can drop all copies from before the cut. A forgotten traveller may be in no other.

## The report (bugs 560 and 572)

It counts the events that each cell gives up, and names the avatars that go back. It also compares the copies with how far the player of each folder was shown each cell, so it no longer says "Lost: nothing" to a founder who has seen more.
That record is written when a client looks, and now and then otherwise, so the count is a lower bound. The launcher took every unknown label of a report for a loss, "No avatar" too, and now lists those that are.
