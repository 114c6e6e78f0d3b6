# 375. A `peek` on a full disk took up to 22 s

**Found by** an outside check (a model).

**Cause.** The wait for the cell and the wait for the disk each had a deadline of their own.

**Fix.** The second ends 14 s after the question. The slowest in the script took 14.0 s.

**Cost.** On a slow disk, an answer that took nearly 12 s to come may turn into an error.

**Test.** `shown::a_peek_on_a_full_disk_…`, which failed before.
