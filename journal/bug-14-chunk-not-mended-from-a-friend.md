# Bug 14: a lone voter did not mend a chunk from a friend

**Found by** the review at `ac880b5`.

**How it showed.** The only voter erased a damaged chunk, and never asked the friend who had it. The hard link in `copies/` stayed damaged.

**Cause.** `mend` asked only voters, and nothing read the chunks in `copies/`.

**Fix.** `mend` asks every member, and on later tries other peers near the key too. The store first looks in `copies/`, and removes a damaged link there, so that it is made again.
Each round reads back one chunk of the copies. A damaged chunk is renamed to `HASH.damaged` until a sound one is stored.

**Test.** `chunks::a_lone_voter_mends_a_chunk_from_a_friend_who_has_no_vote`, and in `store`, `a_damaged_chunk_is_mended_from_the_copy_of_the_world_or_else_in_it_too`.

**Cost.** A chunk is read before it is linked. A damaged file that is never mended stays on the disk.
