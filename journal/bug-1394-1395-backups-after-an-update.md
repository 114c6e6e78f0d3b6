# 1394 and 1395. Backups on a Mac's share, and after an update

**Found by** testers, which are models.

**How it showed.** A timer's `backup FILE` exited 1 after an update, until it got a new name (1395). By reading: a folder of backups synced its chunks in a way that a Mac's network shares refuse (1394).

**Cause.** An earlier release's file was never replaced, so that its owner could go back. The chunks were written as a data folder's are.

**Fix.** The earlier file is compared as any other, and stays as `FILE.format-N`. Chunks, pins and the label use `os::sync_backup`.

**Tests.** `last_release::its_backup_stays_under_another_name_…`. The sync was not tried on a Mac.
