# 197. The only voter of a history that was given up was never recruited into the one that went on

**Found by** the tester who found [bug 196](bug-196-given-up-voter-takes-the-era.md).

**How it showed.** Bo had the only vote in the end that Ann gave up. If her log had since outgrown his, his folder was called outdated for good, and he hosted nothing of her history.
`doctor` told him to accept the loss, which would have given up hers.

**Cause.** A replica was set aside as given up only on the word of a voter that its group cannot do without. In his group Ann is a learner.

**Fix.** Any member is heard by a replica that is outdated, and that nobody can confirm. Such a replica saves nothing in any case. It is set aside, not erased.

**Test.** `given_up::he_is_recruited_into_the_history_that_has_outgrown_his` (gone since `ef464858`).

**Cost.** A member that lies could already have a starting lone voter wait as outdated. It can now have its replicas set aside too.
