# 732. A busy coordinator never answers the retry of a saved action

**Found by** `busy_cells::so_it_does_behind_routers`, at its second seed, once the cell's controller and the sessionless exchanges were both in. It looked like [530](bug-530-busy-cell-leaves-actions-unknown.md), and is not.

**How it showed.** An action was saved, and its client retried it at once. The retry ended `unknown` ten seconds later, and the player's next actions were refused while they waited behind it.
The other players' retries in those seconds were answered from the record within 80 ms.

**Cause.** A coordinator with over 80 ms of backlog does not answer from the record, since the player will ask again. But a player sends at most four copies, and a cell that is kept full often has such a backlog.

**Mended.** The coordinator remembers that it has passed over a copy, and answers a later one that has waited five seconds. Runs in which no saved action goes unanswered twice, and for so long, are unchanged.
The later actions still wait for those seconds. Answering every second copy would spare them, but would shift most overloaded runs, and was not tried.

**Tried first:** to answer every copy that has waited five seconds. That mended the story too, but also answered a copy that had only crossed its own event. The shift brought out 733.

## 733. A long action that leaves late

With that first mend, one action of `busy_cells::so_it_does_with_long_writings_on_the_thinnest_line` ended `unknown`, and a retry found it saved. It had waited about four seconds behind earlier ones.
A player sends such an action until it has waited five, and 16 KB can need more than the other five on a full line of 500 kbit/s. That does not depend on the mend, and is open.

That story passes with the final mend, and so did its seeds 1 to 12. With more writers it shows at once. In 180 s, eight had 42 writings saved and twelve had 13, where five have 50 in 80 s. Some are also told `no_majority`.

**Expected to fail:** `busy_cells::no_long_writing_ends_unknown_among_more_writers_on_the_thinnest_line`.
