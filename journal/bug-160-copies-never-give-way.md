# 160. Past 200 avatars the copies kept their room, and a peer at `--max-disk` stopped saving

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** An always-on peer of 64 MB had 13 MB in `copies/` when its world outgrew them. It then ran out of room before it knew itself full, and refused even chat until it was restarted.

**Cause.** Only the thread that renews the copies trimmed them, and it ends in a large world.

**Fix.** The thread that stores the chunks trims them too.

**Test.** `copies_give_way_to_the_replicas_unasked` in `store/tests/disk.rs`.

**Cost.** None.
