# 540. A player was held up, and was not told

**Found by** the swarm's fresh seeds 37101148 and 2037100039. A player was held up for 19 s and for 10 s, and `status` did not say so.

**Cause,** traced in the first. The player's disk took five seconds for a sync. She came back into play, but her current view had to wait behind the answer to a `look`, which waited for the disk.
The peer counted the view as given once it was in that queue, so for 1.2 s `status` had nothing to say while her client still showed a stale island.

**Fix.** A view that is still in the queue keeps its subscriber waiting.

**Rejected:** sending the view first. The older answer would then follow a newer scene.

**The second seed** passed before the fix, since other changes had moved its run. Its cause is not known.

**Test.** `seeds::a_player_who_is_held_up_among_faults_is_told_so`, which was an expected failure. It now runs both seeds.
