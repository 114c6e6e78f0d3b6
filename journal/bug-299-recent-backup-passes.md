# A backup from the last seconds before a crash passed for the folder (K4)

**Found by** a tester (a model). With mark and counter lost, a `cp -a` backup that was put back opened without a saved writing.

**Cause.** The anchor is renewed only every five seconds, and a restore into the old files keeps its inode and birth time.

**Fix.** A second file, `anchor-last`, is made anew after every commit, with the commit's mark and its own birth time. It is not synced, since one that is missing or stale accuses nobody.

**Ruled out by argument:** counting a touched anchor as a copy after a crash. That locks every container which runs `chown -R` at its start.

**Cost.** An unlink, a create and a small write for each commit. The name is missing for some microseconds each time, so a copy of a running folder may now and then report a vanished file. The two restores by renaming in RECOVERY.md still leave no trace.

**Tests.** The store's `restores::a_backup_that_lacks_one_commit_…`, which failed before, and `new_permissions_after_a_crash_make_no_copy`.
