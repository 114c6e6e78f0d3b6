# A rolled-back disk opened the cells that a friend had missed

**Found by** a tester (a model). A friend showed one cell of a lone voter's disk to be old. Its other cells opened without a saved writing.

**Cause.** Only a poll's answer counted against the disk. A fetched log or a later incarnation contested one replica, and catching up then erased the evidence. And a learner's last entry was stored before it was known to be committed, so a single one looked like a write that a power cut had cut short.

**Fix.** All evidence goes to one stored verdict (`recovery/verdict.rs`), in the same write as the log that is taken. Polls ask about the logs as they were loaded. Late evidence also stops lone voters that opened in this run because nobody answered. A lone voter sends learners only committed entries.

**The model's first promise was too strong.** It demanded that a second rollback be caught though the friend had seen nothing since the first. That looks exactly like a restart.

**Cost.** A lone voter's learners get each entry two syncs later. A disk that has lost exactly one saved action now waits, where it took that action from a learner and opened: nothing tells it from one that has lost more. Of two voters, one entry that neither knows to be committed still shows nothing.

**Tests.** `rolled_back_disks::a_log_that_is_fetched_…`, `so_does_a_later_incarnation` and `so_does_a_single_entry_…`, which each failed before. The model is `restart::verdict`. It also held with three entries a cell, in 167 s.
