# 732. A busy coordinator never answers the retry of a saved action

**Found by** `busy_cells::so_it_does_behind_routers`, at its second seed, once the cell's controller and the sessionless exchanges were both in. It looked like [530](bug-530-busy-cell-leaves-actions-unknown.md), and is not.

**How it showed.** An action was saved, and its client retried it at once. The retry ended `unknown` ten seconds later, and the player's next actions were refused while they waited behind it.
The other players' retries in those seconds were answered from the record within 80 ms.

**Cause.** A coordinator with over 80 ms of backlog does not answer from the record, since the player will ask again. But a player sends at most four copies, and a cell that is kept full often has such a backlog.

**Mended.** A copy that has waited five seconds is always answered, since it may be the last. Runs in which no saved action waits that long are unchanged.
The later actions still wait for those seconds. Answering every long action at once would spare them, but shifts every overloaded run, and was not tried.
