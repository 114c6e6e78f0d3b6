# 149. `backup` could replace a running peer's lock

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After `backup FOLDER/lock` a second peer could start in that folder, and the two destroyed its log. A backup named `log.draft` was deleted by the next start.

**Cause.** Any empty or absent file could be written.

**Fix.** In a data folder, the names that a peer uses are refused.

**Test.** `backup::tests::a_backup_takes_no_name_that_a_peer_uses_in_its_folder`.

**Cost.** None.
