# 131. `backup` would replace a device

**Found by** a reader of the code, and shown by a developer with a named pipe.

**Cause.** An empty file may be replaced, and a device or a pipe has no length either. As root, `backup /dev/sdb` would have put a file in the device's place, and written nothing to the disk.

**Fix.** Only a regular file is replaced.

**Test.** `a_backup_replaces_no_device_or_pipe` in `store/src/backup.rs`.

**Cost.** Nothing.
