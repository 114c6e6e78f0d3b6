# Bug 94: a lone voter began a second history, though a friend had the entry that it lacked

**Found by** the swarm, seed 1000100375.

**How it showed.** A lone voter's last write was damaged, so that it looked torn, and a reboot took the rollback guard. A learner had the entry, but not the news that it was committed. The voter
opened without it, and gave its version out again.

**The cause.** Only a disk under suspicion asked its learners for their logs, and a poll speaks only of what is known to be committed.

**The fix.** A lone voter asks its learners after any reboot. A learner whose log is longer says so in the poll (`Known::Logged`), which then stays open until that log has been taken, or for its five rounds.

**The test.** `old_folders::a_lone_voter_whose_last_write_was_lost_in_a_power_cut_takes_it_from_a_friend_without_a_vote` (gone since `7ff7859c`).

**The cost.** A new kind of answer. A rebooted lone voter opens a second later if a learner has a longer log, and five if that is of an earlier epoch. It now believes a learner's log, as an old disk's voter already did.
