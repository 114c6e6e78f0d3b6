# 770. Lookups miss a parent that the world has outgrown

**Found by** the first 25 s of `launch`, simulated. Three crossings of 314 were refused, on two seeds, and one was traced.

**How it showed.** A player sailed for an unborn cell. Its parent had been born among the first 20 peers, and 150 were now online. The lookup met none of the parent's members, so the
source's coordinator asked the root to create the parent. The root has forgotten a settled child's founders, and did not answer. Nothing changed in the three seconds that we traced.

**Likely cause.** A group looks whether it has drifted from its key only every ten seconds, and early in a launch the world doubles in less.

Three runs before [births were kept near their keys](repairs-at-night.md#births-in-a-launch) had no refusal in 467 crossings. That change does not touch a cell that was born among 20 peers, but the counts cannot clear it.

**Not mended.** A parent could answer with its route to the child, or a group could look as soon as the population has doubled.

## A story

Ten peers give birth to eight parents in one eighth of the keys, and 28 newcomers then join in that eighth within two seconds. That is what a lookup meets when ten become over two hundred.
Of eight first sails, three or more were refused on each of three seeds. With the joins spread over 20 s, none was, on one seed. A plain growth from 12 to 152 peers in 7 s refused none of 24, on two seeds.

**Expected to fail:** `outgrown::first_sails_find_parents_that_were_born_among_the_first_few`.
