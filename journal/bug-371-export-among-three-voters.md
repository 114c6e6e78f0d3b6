# 371. `key export` was allowed, and the world then waited for the old folder

**Found by** a tester (a model), on real processes.

**How it showed.** Three friends quit together and rebooted. One moved his key, and nobody could play.

**Cause.** The check counted only groups of one or two voters. After a reboot, each of three or four needs all the others to confirm it.

**Fix.** The check counts those groups too.

**Cost.** A key that is wanted for a successor of such a world takes `--anyway`. An earlier reproduction, which kills a voter and then moves its key, can no longer set its scene.

**Test.** `exports::one_of_three_voters_…`.
