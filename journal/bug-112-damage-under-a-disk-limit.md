# Bug 112: under `--max-disk`, a damaged log still froze a world of two

**Found by** a tester of the operator's tools, on real processes, while attacking the fix of [bug 13](bug-13-damaged-log.md).

**How it showed.** One of two voters used 15 of its 32 MB, and one bit of its log flipped. It never got its seat back, though the other was online and it still had every chunk.

**Cause.** The damaged log's chunks were kept under second names in `damaged/`. The limit took those off the room, and the peer counted the same chunks again for the seat. So the cell no longer fitted.

**Fix.** There are no second names. At each start the store lists the chunks that the logs which were set aside need, and the peer pins them. So they are never erased, and count once, whether or not a
replica needs them too. Deleting those logs frees them at the next start.

**Test.** `limits::one_of_two_voters_that_uses_half_of_its_disk_limit_gets_its_seat_back_after_its_log_is_damaged`.

**Cost.** Each start reads the damaged logs. They themselves still count towards the limit.
