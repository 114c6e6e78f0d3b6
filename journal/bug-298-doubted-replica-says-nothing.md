# A replica that was in doubt said nothing of its disk (K2)

**Found by** a tester (a model). A disk was rolled back to a snapshot in which its shared cells were still unconfirmed copies. The friend's later entries were ignored, and the other cells opened without a saved writing.

**Cause.** To spare seats that were taken back from a stale member, no replica that was a copy or outdated counted against its disk. But it may have been confirmed since the snapshot.

**Fix.** The verdict stores which seats were taken back, and excuses only those.

**Cost.** If a folder really is an old copy, and a friend first shows that after others have confirmed some cells, those of them that have since restarted as lone voters are contested too. The disk cannot tell that from this bug.

**Tests.** `rolled_back_disks::so_does_a_cell_whose_replica_was_in_doubt_…`, and the group's `restarts::but_it_does_whatever_was_known_…`, which replaces a test that demanded the bug.
