# After a rename that failed but took effect, commits went where no start could read them

**Found by** a tester (a model). Ten saved writings were gone after a crash.

**Cause.** The log reopened its name after the error, and took the new file for the old.

**Fix.** It goes on in that file only if the header has the old salt. Otherwise it writes the log again before it commits anything.

**Cost.** One more compaction after such an error.

**Tests.** `log::faults::a_rename_that_fails_…`, which failed before.
