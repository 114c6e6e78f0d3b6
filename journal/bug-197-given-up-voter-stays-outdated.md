# 197. The only voter of a history that was given up is never recruited into the one that went on (open)

**Found by** the tester who found [bug 196](bug-196-given-up-voter-takes-the-era.md).

**How it shows.** Bo had the only vote in the end that Ann gave up. If her log has since outgrown his, his folder is called outdated for good, and he hosts nothing of her history. Nothing is lost, but Ann stays its only holder.

**The cause.** A replica is set aside as given up only on the word of a voter that its group cannot do without. In his group Ann is a learner.

**Why it is open.** On a learner's word any friend could have a lone voter's only log put out of use. It should take its owner's word, and no command gives that yet.

**Test.** `given_up::he_is_recruited_into_the_history_that_has_outgrown_his` is expected to fail.
