# 540. A player is held up, and is not told

**Found by** the swarm's fresh seeds 37101148 and 2037100039. A player was held up for 19 s and for 10 s, and `status` did not say so.

**Not traced,** and no fix was tried. The two may have different causes.

**Expected to fail:** `seeds::a_player_who_is_held_up_among_faults_is_told_so`, on the first seed.
