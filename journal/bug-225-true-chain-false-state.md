# 225. An honest fellow bore out a true chain with a false state or roster

**Found by** a tester, by reading.

**Seen.** In a story, a member took an image with the group's true chain and an empty state, or a seat for the liar. A fellow found the chain in its history, and the copy of bug 177 was dropped.

**Cause.** An image can claim any chain.

**Fix.** The fellow answers with a hash of its roster and its state at that place, which must be the asker's. The place must lie beyond all that the stranger has appended.

**Test.** `forgeries::a_fellow_does_not_bear_out_its_own_chain_with_another_state_or_roster` (gone since `685fd169`).

**Cost.** 32 bytes, and both replay the log from their checkpoints.
