# 240. A log that two strangers had stopped while it was outdated never ran again

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A former member had eight hosts take up their copies as outdated disks (bug 177). With a second key she then had all stop their replicas (bug 176).
After a restart one of nine ran, and no cell took `vouch --accept-loss`.

**Cause.** An outdated log, or a lone voter's, was not taken up at a start, since it would cast doubt on the whole disk. Nothing else took it up.

**Fix.** Every stopped log has its occasion (`Revival` in `host/orphans/outlived.rs`). An outdated one of three voters or more runs again at each start, once the disk has been judged.
A lone voter's, or an outdated one of a pair, is taken up by a `vouch --accept-loss` that no cell has use for. It then waits like any other, and takes only a second word.

**Tests.** In `forgeries::`, `a_log_that_two_strangers_have_stopped_…` and `so_does_that_of_one_of_a_pair_…`.

**Cost.** A peer that keeps such a log says in `status` that its folder is old, from each start until that log is stopped again.
