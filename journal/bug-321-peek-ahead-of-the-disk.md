# 321. A subscriber's `peek` was let out before the disk knew of it

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** On a full disk a `peek` showed a letter, and after a crash the next lacked it.

**Cause.** A held answer was released as soon as its subscriber was to be told anything more of that cell.

**Fix.** Nothing is released early. What would overtake a held answer waits behind it. After a second, or at once if the disk is known to be failing, the answer becomes the error.

**Cost.** A subscriber's events can wait for one sync, and at most a second, when it peeks at or audits its own island.

**Test.** `shown::a_subscriber_whose_disk_is_full_sees_its_island_but_no_newer_mailbox`. The story after it checks that a sound disk gives no errors.
