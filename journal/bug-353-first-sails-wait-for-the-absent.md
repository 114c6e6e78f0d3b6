# 353. First sails were refused while friends arrived

**Found by** a tester (a model) who followed the manual.

**Causes,** both seen in the simulator's trace.

1. A friend who has just started brings the absent back into everybody's table. A birth then waited for them in its lookup, and for 1.4 s more in its call for founders.
2. With that mended, the story failed on a later evening. A friend on 10 Mbit/s probed all of some 340 cells at once, and the answers queued for 1.8 s on the founder's 3 Mbit/s. That is [484](bug-484-friends-swamp-a-thin-host.md).

**Fix.** Among few, founders are called from those who have been heard, and the parent's voters. The lookup is not waited for beyond 0.7 s. Whoever is missed is recruited later, as a slow founder always was.

**Not mended:** K83's refusals under load, and the waits of newcomers behind routers.

**Test.** `first_sails::no_first_sail_is_refused_…`, which was the expected failure.
