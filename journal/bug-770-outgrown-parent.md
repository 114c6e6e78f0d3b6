# 770. Lookups miss a parent that the world has outgrown

**Found by** the first 25 s of `launch`, simulated. Three crossings of 314 were refused, on two seeds, and one was traced.

**How it showed.** A player sailed for an unborn cell. Its parent had been born among the first 20 peers, and 150 were now online. The lookup met none of the parent's members, so the
source's coordinator asked the root to create the parent. The root has forgotten a settled child's founders, and did not answer. Nothing changed in the three seconds that we traced.

**Likely cause.** A group looks whether it has drifted from its key only every ten seconds, and early in a launch the world doubles in less.

Three runs before [births were kept near their keys](repairs-at-night.md#births-in-a-launch) had no refusal in 467 crossings. That change does not touch a cell that was born among 20 peers, but the counts cannot clear it.

**Not mended,** and no test. A parent could answer with its route to the child, or a group could look as soon as the population has doubled.
