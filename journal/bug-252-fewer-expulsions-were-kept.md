# 252. Fewer than 1,024 expulsions were kept (open beyond 4,500 inviters)

**Found by** a reader of the documents. It came with the fix of bug 51.

**How it showed.** Of 1,024 expulsions in an invitation tree of 40,000, grown at random, 564 were kept. The other guests were let back in.

**Cause.** The set was bounded by 1 MB, and each expulsion was charged, held and stored with its maker's whole lineage, although lineages have most of their links in common.

**Fix.** The makers' lineages are held and stored as one tree (`env/expulsions/tree.rs`). The set has 1,024 expulsions and 4,500 links at most, which is still under 1 MB. The branch that has most
of whichever runs out loses its own. They are passed on in the same order and at the same rates as before.

**Tests.** `a_large_world_keeps_as_many_as_a_small_one` and `lineages_that_share_nothing_take_no_more_room_and_push_out_nobody_elses`, in `env/expulsions.rs`.

**Cost.** The format of the record has changed. Each is still sent with its whole lineage, so a set that a guest has filled with the longest takes 13 MB to pass on where it took one. That is paced, and ends when the guest is expelled.

**What is left.** Lineages that share nothing. Nobody could check an expulsion without its lineage, so to keep any 1,024 is to let one guest make every peer hold and rewrite 13 MB, and check 130,000 signatures at each start.
That is bug 51, which is worse. `as_many_are_kept_whatever_their_lineages` is expected to fail.
