# 257. `expel` on a full disk did not say why it failed

**Found by** a tester.

**How it showed.** `expel` and `invites` got no answer, and timed out.

**Cause.** An answer about invites waits until what it tells of is on disk, and waited for ever.

**Fix.** Once a write has taken seven seconds, those who wait are told that it is full or stalled, and to try again.

**Test.** `expulsions::an_expulsion_that_a_full_disk_cannot_keep_says_so_and_can_be_repeated`.

**Cost.** A write that slow fails such a request, where it might have ended in time. An expulsion that has failed so may still take effect, as before. Repeating it does no harm.
