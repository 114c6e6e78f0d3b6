# Bug 82: a replica of another history was overwritten if it was over 32 elections behind

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**How it showed.** A checkpoint lists the openings of its last 32 epochs. A replica that was further behind was taken for a laggard and sent an image, with no alarm. A lone voter
has an election at every start, so that is about a month. It takes a fork to begin with, which only a fault outside the promises makes.

**Fix, in part.** Openings that leave the list go into a Bloom filter of 256 bytes. It raises no false alarm. It misses a fork in one cell of a hundred at 130 elections behind, and
in two of five at 1,000.

**Still open.** After several thousand elections the filter is full, and the check is gone. An exact one needs something of every election, in every checkpoint and image, for ever.
A longer list only moves the edge, at ten bytes an election. Refusing an image that cannot be checked would keep every friend who was away for long from catching up.

**Tests.** `forks::nor_once_one_side_has_had_more_elections_than_a_checkpoint_lists`. `forks::nor_after_thousands_of_elections` is expected to fail.

**Cost.** A byte in each checkpoint, and 256 more once its cell has had 32 elections.
