# 205. `backup` left out a log that had been set aside

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A lone voter's log was damaged and set aside. `backup` of the stopped folder then succeeded with `copies/` alone, and lacked 20 writings that `new --from` of the folder had.

**Cause.** Only `new --from` salvaged such logs.

**Fix.** `backup` takes their remains too, and says so if entries that they mention are in no copy.

**Test.** The end of `backups::a_lone_voters_world_is_founded_anew_from_its_damaged_log_…`.

**Cost.** `backup` reads those logs.

**A tester of the fix** found that it took what had since been given up too, so that every later `backup` refused to replace the file. Those remains are left out (`backups::what_was_given_up_of_a_log_…`).
