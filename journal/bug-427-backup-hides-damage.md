# 427. A backup hid that the end of a log was lost

**Found by** a tester, which is a model, on the real program.

**How it showed.** A lone voter's last frames were zeroed. `backup` said nothing, and its successor said "Lost: nothing" with four of five writings.

**Cause.** Damage was printed only if a sound frame mentioned a later entry, and the file had no note of it.

**Fix.** Damage is printed, and noted at the end of the manifest, unless every cell has answered. A report never says that nothing is lost beside bytes that cannot be read.

**Test.** `a_backup_of_a_log_whose_end_is_gone_says_so_and_so_does_its_successor`, in `node/tests/processes/losses.rs`.

**Cost.** A stopped folder's backups say so for as long as it keeps the damaged log, even if friends have since restored all.
