# 425. A player without a replica was not told that his writings were lost

**Found by** a tester, which is a model, on the real program.

**How it showed.** He saved five writings after the backup, in a cell that he did not host, and was told that the successor lacked no event.

**Cause.** Only replicas and copies were compared.

**Fix.** So are the versions that the player was shown, which the folder already had. Those may be behind too, so the cells that it does not host are named as unsure. So are those whose logs end in events that may have been saved, and that the successor lacks.

**Test.** `a_follower_without_copies_is_told_of_the_events_that_it_saw`, in `node/tests/processes/losses.rs`.

**Cost.** Among more than nine friends, that sentence is usual.

**Left.** His folder has only the numbers of those events, so there is nothing to bring. It could keep his own writings, which is not built. For one who has them, see [bug 421](bug-421-follow-hides-lost-letters.md#left).
