# A backup just after waking lacked confirmed bans

Found by a tester, which is a model.

**How it showed.** A peer slept through a ban, and was backed up at once. The command exited 0, and the banned player played in the successor.

**Cause.** The order, bans and expulsions were read from the folder before the peer was even called. Only cells were brought up to date.

**Fix.** After the cells, the peer polls those in reach, as it does before a dismissal, and compares digests of expulsions too. It then gives the records from memory, so a full disk is no obstacle. Without a whole answer the backup is `PARTIAL`. The poll uses no new message.

**Cost.** A backup waits up to 4 s for a silent moderator or friend, and up to 90 s while one has more. A running peer of an earlier release cannot poll, so this program's backup of it exits 1.

**Test.** `losses::a_backup_just_after_a_start_has_the_bans_and_expulsions_that_the_peer_had_missed`.
