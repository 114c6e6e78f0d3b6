# 423. A full `--state` disk turned the counter off

**Found by** a tester (a model). Commits went on, and an old log later opened.

**Cause.** A failed write of the counter was only logged. `anchor-last` came to catch the tester's restore, but only the counter catches a snapshot of the folder's disk.

**Fix.** The write is repeated until it works, as the log's is, and a start waits for room to make the file. Without a counter the same goes for `anchor-last`.

**Cost.** A full `--state` disk stops the peer. The tester's script therefore never gets its first write. With room made after eight seconds, the first action was saved only then.

**Test.** `guard::tests::a_commit_is_not_finished_while_its_counter_cannot_be_written`, which failed before.
