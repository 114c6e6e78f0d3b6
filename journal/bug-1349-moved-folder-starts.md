# 1349. `join` started a folder whose avatar had moved

**Found by** a tester (a model), on real processes.

**How it showed.** The old machine logged the new one out, and nothing spoke of the move.

**Cause.** Only the launcher read the folder's mark.

**Fix.** `join`, `run` and `follow` refuse such a folder, and say how to come back. An invite from a move back takes the mark away, as in the launcher.

**Cost.** None.

**Tests.** `command_line::a_folder_whose_avatar_has_moved_is_not_started`, on processes.
