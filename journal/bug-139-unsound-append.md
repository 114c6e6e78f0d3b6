# Bug 139: an append with an impossible index overflowed a counter

**Found by** the fuzzer. It came with the fix of [bug 109](bug-109-folder-from-an-earlier-seat.md).

**How it showed.** The target `peer` panicked, with overflow checks on. A release build has none there.

**Cause.** A message for another seat was compared with the replica's log before anybody had checked that its numbers were sound.

**Fix.** `may_be_followed_by` checks that first.

**Test.** `reclaim::tests::an_append_that_no_member_could_send_shows_no_later_seat`.

**Cost.** None.
