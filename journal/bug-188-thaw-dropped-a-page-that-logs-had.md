# Bug 188: a thaw gave up a page that its promisers had in their logs

**Found by** a tester of the fixes, on real processes. The fix of [bug 15](bug-15-lost-chunk-stops-recruiting.md) caused it.

**How it showed.** A saved writing sealed a page, and eight voters were killed. The ninth wrote a checkpoint that named the page, and its file of the page was damaged.
It promised first. The successor started without the page, and the eight old replicas were erased. 64 KB of saved writings were gone with everybody online.

**Cause.** To have a chunk meant to have its file, and in a promise also a checkpoint that names it. But a replica with an earlier checkpoint has the entries that *make* the chunk.

**Fix.** A replica has every chunk that its log makes, the uncommitted end included (`host/sealed.rs`).
- A promise offers those too, and its voter writes any that are absent. So they fill the best log's gaps, and are deposited with a best log for a better one that comes later.
- A superseded replica makes what its successor lacks, and is kept until that has been fetched.
- A founder makes the gaps from its old replica, and sets that aside only once they are on disk.
- A member that lacks a chunk also tries the replicas that it has set aside.

**Tests.** The stories in `thawed_pages`. All fail without the fix but `an_equal_log_makes_the_page_that_the_first_to_promise_lacks`.

**Cost.** A voter replays its log when it promises, and again whenever it speaks of a chunk that is absent. A deposit includes the chunks made since its checkpoint.
A founder that makes a chunk wakes at the custodian's next call, a second or two later.
