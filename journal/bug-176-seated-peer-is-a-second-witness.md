# 176. A peer that a liar has seated can be the second word that erases a replica

**Found by** a developer, by reading, while mending bug 173. **Open.** `outsiders::an_honest_peer_that_a_liar_has_seated_is_not_the_second_word_that_erases_a_replica` shows it, as an expected failure.

**The way.** A stranger passes for a cell whose hosts are all out of a peer's reach, and seats that peer in a false group. The group's record of past epochs is the liar's own, and can be made to
fit the position that any host asks with. So the honest peer says `Compatible` as the liar does. A host that has had no coordinator for 30 s, with ten or more peers online,
then erases its replica on the word of two.

**Why it is open.** A true group too can consist of peers of whom the replica has never heard, and nothing in a log is signed. The cure is never to erase on strangers' words,
and then a peer that was long away keeps every replica that it ever had. `docs/SECURITY.md` has the limit.

**What was tried.** Two strangers' words only stopped the replica and set it aside, for at most 16 cells, and only an old fellow in its unbroken seat could have it erased. That passes this story. But after a true thaw
no fellow has an unbroken seat, so a late voter's replica stayed, and three stories of thaws demand that it goes. It was not kept. It may yet serve, if a thaw's custodian can be the second word.
