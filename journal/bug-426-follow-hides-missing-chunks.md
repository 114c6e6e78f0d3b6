# 426. `follow` did not say that a mural was lost

**Found by** a tester, which is a model, on the real program.

**How it showed.** The founder's copy of a mural was damaged. A follower with a sound one was told only that no event was lacking.

**Cause.** To drop a chunk moves no version, and the news did not mention it.

**Fix.** The news names the cells that have lost chunks, [as it lists letters](bug-421-follow-hides-lost-letters.md).

**Test.** `a_follower_is_told_of_a_mural_that_a_successor_lacks`, in `node/tests/processes/losses.rs`.

**Cost.** About 11 bytes of news for each such cell.
