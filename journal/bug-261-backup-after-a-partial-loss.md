# 261. After a partial loss, a backup lost what had been saved since

**Found by** a tester, on real processes.

**How it showed.** A world made of such a backup had the copy of Ann's avatar that nobody played, and said that nothing was lost. Or `backup` said that a cell had not answered, and cells were set back to before the loss.

**Cause.** Of two copies the one with more crossings was kept ([bug 260](bug-260-old-copy-outranks-the-played-one.md)). And departures' numbers were compared across eras: a cell that had taken one which was given up
seemed to be ahead of its source, for ever if that was quiet.

**Fix.** The played copy has more crossings now, and the report names the avatars whose other copy is left out. Departures are ordered by era first, and a copy lacks none of an earlier era than its own.
A lead from before a loss in its cell or home asks for no newer copy.

**Tests.** `partial_losses::played_since::a_backup_has_the_played_copy_and_says_that_there_was_another` (gone since `ef464858`) and `a_backup_waits_for_no_avatar_whose_arrival_was_given_up` (gone since `ef464858`).

**Cost.** What the copy that nobody plays carries is not in a new world. Much of it is the played one's too, or has been used up, so it is not handed over.
That breaks no promise. The copy has only what the player has not had since the loss, which `--accept-loss` gave up, and the report names the avatar (`it_leaves_out_only_what_she_has_not_had_since_the_loss` (gone since `ef464858`)).
The exception is a player who has played both copies, in the cases that bug 260 has left.
