# 216. A running peer that had no cell could not make a backup

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Among twelve, a peer with no seat and no `copies/` yet was told to run while a friend was online.

**Cause.** Since an earlier fix the gathering ends when a round brings nothing new, and the first had nothing to ask.

**Fix.** Such a first round does not count, so the survey's wish for the root is heard.

**Test.** `backups::a_running_peer_whose_folder_has_no_cell_backs_up_the_whole_world`.

**Cost.** None.
