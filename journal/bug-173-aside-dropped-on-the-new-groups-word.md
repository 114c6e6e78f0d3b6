# 173. A replica that was set aside was dropped on the word of the group that replaced it

**Found by** a tester who attacked the fix of bug 10 with altered code.

**Seen.** A guest seated each of an island's nine hosts, while that was alone, in a false group whose roster named real friends. When all came online, each dropped
the true replica that it had set aside. The guest then removed them, and no disk had the island.

**Cause.** Nine voters whose links were up counted as a second word, though the roster was the liar's own. Two words against a replica also dropped all that
were set aside beneath it.

**Fix.** Only a coordinator that has the very seat that it had in the old replica's roster bears the first word out, and only for that replica. Two words erase the
replica that they were about, and the one beneath it is taken up.

**Test.** `outsiders::a_whole_group_of_new_members_does_not_bear_out_the_word_on_which_a_replica_was_set_aside` (gone since `4d398a33`).

**Cost.** Up to four old replicas of a cell mostly stay on disk for as long as the peer has a seat there.
