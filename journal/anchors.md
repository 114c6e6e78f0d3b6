# A change of permissions is no copy

**The problem.** `chmod -R go-rwx` on a running peer's folder changed no mode, and after the next reboot the world stayed shut as "copied, moved or restored". The anchor
([restored-folders.md](restored-folders.md)) was known by its change time, which `chmod`, `chown` and a backup tool's hard link all move. That used to cost one command.
Now that no owner's word opens a copy, it would cost a successor world.

**What cannot be told apart.** After `cp -a backup/. folder/`, each file has its old inode, birth time and modification time, and a new change time. So it has after `chmod -R`.
My first guess, to use the birth time in place of the change time, therefore lets through every backup from the peer's last run, which for an always-on peer is every backup.

The options were judged by argument, and the last by `store/src/guard/tests.rs`.

| option | why not |
| --- | --- |
| Record the mode, owner and number of links | A `chmod` that changes nothing was the reproduction. |
| Believe a touched anchor if the counter outside agrees | A container has no such counter, and is just where `chown -R` runs at each start. |
| A symbolic link, which cannot be written into | Not on Windows or FAT, and many copiers follow it. |
| Blocks allocated past the end, which a restore frees | So may a defragmenter, and a false alarm is now the costly error. |
| Rename the anchor at each commit | Exact, but it is in every action's way, and `rsync` and `cp` fail on names that vanish. |
| **Replace the anchor every five seconds of writing and at the end, under two names in turn** | Chosen. A restore cannot bring back a birth time. |

It costs two fsyncs in five seconds, on a thread for which no commit waits, and nothing while idle. It also catches the log alone being put back, which the change time missed.
It newly misses a copy from the last five seconds of writing before a crash, restored in place, with the mark and the counter both lost.

**A folder renamed back** shows only in the directory's change time, which `chmod` moves too. That now counts as a move only if the parent has changed since, no anchor
has been touched, and the folder's mode and owner are those that the anchor noted.

**Not mended.** Without birth times (NFS 3, ext3) the change time decides, as before. A file system that numbers its files afresh at each mount (FAT) makes a copy at each reboot.

## Failed syncs

A failed fsync forgets what it was asked to write. The log's frames allowed for that, and five other places did not: the log's name after a compaction, `Folder::save`
(which skipped a file that looked right), the end of a founding, a chunk's name across a restart, and the counter. Each now writes again before it syncs again.
