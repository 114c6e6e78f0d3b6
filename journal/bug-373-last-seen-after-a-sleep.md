# 373. After a sleep, friends were "last seen just now"

**Found by** a tester, which is a model.

**How it showed.** A peer slept while its friends quit. Their `last_seen` was the moment of its waking.

**Cause.** After a sleep all links still count as up, and each round dated every such friend.

**Fix.** A round dates only those who were heard since the peer caught up. A leap of the wall clock counts as a sleep too, since on some systems no other clock runs during one.

**Cost.** None.

**Test.** `stalls::a_peer_that_wakes_has_not_just_seen_…` was 154 s off before. The tester's script holds.
