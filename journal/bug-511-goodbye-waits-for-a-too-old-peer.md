# 511. A goodbye waited for a peer that could not host

**Found by** a tester (a model). After `patch --release`, the later of two overlapping goodbyes took 19 s while a friend on the old release was online.

**Cause and fix.** Any neighbour who was up counted as somebody to hand the vote to. One that is too old, expelled or unapproved no longer does. That costs nothing.

**Test.** `orders::a_goodbye_does_not_wait_for_a_friend_who_is_too_old_to_host`, which failed without the fix.
