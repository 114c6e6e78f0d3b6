# 455. On a slow disk a subscriber could neither read its mailbox nor audit

**Found by** a tester (a model), on real processes. It came with the fixes of 320 and 321.

**How it showed.** With syncs of 1.2 s and a friend chatting, ten of ten such reads of the island erred "disk is full or stalled".

**Cause.** An answer that held events up was given one second to reach the disk.

**Fix.** It keeps its whole deadline, unless the disk has stalled or the subscriber must be told that its view is stale.

**Cost.** Events wait behind such an answer for as long as the disk takes, which is up to two syncs: 2.31 s in the tester's script, which therefore still fails, though no read errs. `shown::its_events_do_not_wait_for_the_disk_meanwhile` is expected to fail.

**Test.** `shown::a_subscriber_whose_disk_is_slow_can_peek_at_its_island_and_audit_it`.
