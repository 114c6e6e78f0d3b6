# 333. An explored world on thin lines elected for ever

**Found by** a tester of size and age (a model), on real processes. [334](bug-334-goodbyes-run-out.md) and [335](bug-335-newcomers-stop-a-world.md) have the same cause.

**How it showed.** Eight friends with 1,000 cells on 1 Mbit/s all rebooted, and nothing was saved again.

**Cause.** Each replica confirmed and elected by its own timers. A cell's return costs each peer some kilobytes, so a thousand at once waited for the uplink for longer than any timeout, and began again.

**Fix.** `host/turns.rs`. On a peer with many cells, an idle replica is *driven* only when a message comes for it, or in its turn. Otherwise it only writes and sends what it has.
The group's code is unchanged, and to it a waiting replica is merely slow, so no model was changed. A turn lasts until the cell has been quiet for 300 ms, so the answers set the pace, and no estimate of the line is needed.
A replica must still write while it waits. Otherwise one that is unconfirmed would not have said so on disk when the new mark is kept, and a crash would confirm it.

**What failed on the way,** all in the simulator but the last:

| attempt | what happened | what is there now |
| --- | --- | --- |
| A turn that sends nothing is free. | After a start every message waits for a write, so all 1,000 seemed silent: 56,000 `Confirm`s in two seconds. | Held messages count. |
| Each peer counts only its own turns. | Eight windows add up. When seven quit, the one who stayed had a queue of over a second, and was deposed in cell after cell. | A peer counts every idle cell that is astir, whoever began it. |
| One turn a second in any case. | Eight peers' trickles alone nearly filled the lines. | One in eight seconds. |
| Turns go round in the order of the cells. | The peers fell into step. Five stood in one cell within 30 ms, and split the vote. | A shuffled round. |
| Cells that are awake, or were asked for lately, are exempt. | A founder who had just sailed through 700 cells had them all exempt (335's script). | Only a cell with players or business is, or one that is asked for and has no coordinator. |

Two more loops showed at sizes that need no turns. With 60 cells on 1 Mbit/s, handovers of empty cells strained the lines, and strain calls for handovers: some twelve a second, for ever.
Their gap now grows under 3.5 Mbit/s. It first grew from 8 Mbit/s down, where no loop had been seen, and `rushes::what_is_taken_from_hasty_players_…` then had 8 of 784 late, one too many.
On 0.5 Mbit/s every line counts as strained, so each player's cell changed hands once a second. Where no voter is at ease, each now keeps a cell for 30 s.

**Cost.** Idle cells return at about five a second on 1 Mbit/s, which is probably half of what the line could carry. A dead voter is shed from 1,000 such cells in 160 s, and those cells are one voter short for so long.
`status` shows a waiting cell as it last was. A peer with up to 64 cells, or 256 on 5 Mbit/s, takes no turns.

**Tests.** `many_cells::after_all_have_rebooted_…`, `so_it_does_with_fewer_cells_on_other_lines` and `the_death_of_the_busiest_coordinator_…`. Each failed before the fix. The benchmark is `lab/sim/examples/reboot.rs`.
