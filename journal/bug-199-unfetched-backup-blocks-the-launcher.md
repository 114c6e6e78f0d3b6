# 199. A backup that was never downloaded kept the launcher from making another

**Found by** a tester of the operator's tools as a lead, and by one of the clients on real processes.

**How it showed.** The page was closed while it made a backup. Later that world's folder was deleted, and another world took its number. "Back up" then always said to choose another name, which the page cannot. A folder that had gone back would have met the same.

**Cause.** The launcher's file stayed until it was downloaded, and since [bug 6](bug-06-worse-backup.md) `backup` refuses to replace a file of another world, or one that has more.

**Fix.** The launcher removes its own leftover first. The player was never given that file, nor told of it.

**Test.** "a backup that was never downloaded…" in `web/test/launcher.test.ts`.

**Cost.** None.
