# 1225. A rebooted lone voter with many cells polled twice

**Found by** a tester (a model). With one friend offline, 14 cells opened after six seconds and the rest after twelve.

**Cause.** A poll frees only the cells that waited for it from its beginning. A replica began to wait at its first turn for upkeep, and only one window of those had run.

**Fix.** A lone voter needs no answers, so it waits from the moment that it is loaded.

**Test.** `many_cells::a_lone_voter_that_has_rebooted_opens_all_its_cells_after_one_poll`.
