# 285. `status` blamed a fork, or nothing, for a search that waited for another cell

**Found by** the outside check, on real processes.

**How it showed.** After a partial loss the owner could not play, and one more `vouch --accept-loss` was all that she needed. `doctor` told her that the history had forked, and to join again in a new folder.

**Cause.** The [search for her avatar](bug-236-avatar-nowhere-after-a-partial-loss.md) waited for an unconfirmed cell, which `status` did not know. It put any stall of unknown cause down to a fork, if the cell had ever raised that alarm.

**Fix.** A player who is still sought by a cell that works here is told of a hosted cell that is stalled. That is a guess, since only the home knows whom it asks. A cell that works is not said to wait for a fork (`waiting.rs`).

**Test.** `partial_losses::a_player_whose_avatar_is_sought_in_such_a_child_is_told_what_that_waits_for` (gone since `ef464858`). Its cell has raised no alarm, so the second half of the fix has only the check's scene.

**Cost.** None.
