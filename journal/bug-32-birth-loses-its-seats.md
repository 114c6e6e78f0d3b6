# 32. A burst of births left cells hosted nowhere, for ever

**Found by** the review at `ac880b5`.

**Seen.** After 2,760 births were asked for at once, some cells existed for their parent and for nobody else.

**Cause.** A peer kept 256 prepared seats and dropped the oldest, though its birth might be committed. It then answered `Woken` all the same,
and the parent forgot the founders.

**Fix.** A prepared seat stays until it is filled. Only a peer that has the replica says `Woken`.

**Test.** `births::a_committed_birth_completes_however_many_seats_are_prepared_before_its_founders_wake`.

**Cost.** The seat of a birth that came to nothing stays on disk: ten bytes, and one for each cell of the world at most.
