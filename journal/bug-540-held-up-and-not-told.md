# 540. A player was held up, and was not told

**Found by** the swarm's fresh seeds 37101148 and 2037100039. A player was held up for 19 s and for 10 s, and `status` did not say so.

**Cause,** traced in the first. The player's disk took five seconds for a sync. She came back into play, but her current view had to wait behind the answer to a `look`, which waited for the disk.
The peer counted the view as given once it was in that queue, so for 1.2 s `status` had nothing to say while her client still showed a stale island.

**Fix.** A view that is still in the queue keeps its subscriber waiting.

**Rejected:** sending the view first. The older answer would then follow a newer scene.

**Both seeds have moved.** Since other changes they pass with or without the fix, so the second one's cause is not known.

**Test.** `shown::a_player_is_held_up_for_as_long_as_…` fails without the fix. Three scenes with `look` did not: a current look queues like the view, and a disk that has stalled holds nothing up.
It takes a `peek` of the same island, and a disk that has only just turned slow. The first seed stays as an ordinary test.
