# 308. `refound` ignored a friend's `copies/`

**Found by** a tester, which is a model, on the real program.

**How it showed.** The one friend left had a writing only in his copies. The successor lacked it, and both were told that nothing was lacking.

**Cause.** The peer's core answered collectors and counted losses, and it knows only its replicas. `copies/` belongs to the shell.

**Fix.** The shell answers, from the whole folder (`node/src/backup/offer.rs`): replicas, copies, chunks and signed records. If the newest copies do not fit, the friends' slightly older ones are fetched too. Once a successor is known, the shell also tells the core how far all copies have got, and no loss is shown before that.

**Tests.** `collections::a_friends_copy_of_a_cell_that_he_does_not_host_is_collected_or_else_counted_as_lost`.

**Cost.** A thread in each peer, and up to two readings of its folder in memory until a minute after the last question. A peer of an earlier release cannot give its copies, so unless it hosts every cell the collection is partial.
