# K39. A recruit's late lineage had an honest coordinator deposed

**Found by** a story.

**How it showed.** If the lineage reached no follower for half a second, they took the promotion for a lie.

**Cause.** A majority's doubt deposed after 400 ms, whatever it was about. And a coordinator with a full line did not send the lineage, even when it was asked.

**Fix.** A doubted promotion is given 3 s. The lineage of the one who is being promoted is sent on a full line too. After that, [a second coordinator's word](bug-327-upgraded-cell-deposes-every-coordinator.md) is taken.

**Test.** `doubted_entries::a_coordinator_is_not_blamed_for_a_recruit_whose_lineage_comes_late`.

**Cost.** A liar that promotes a made-up key can hold up its cell for 3 s.

**Left.** A lineage that is later still costs one election. Followers cannot tell it from a made-up key's, so more patience would only be a longer hold for a liar. `doubted_entries::nor_for_one_whose_lineage_comes_later_still` is expected to fail.
