# 438. A slip in a stage's numbers could not be undone

**Found by** a tester (a model), on real processes.

**How it showed.** `sunstone = 40000` was taken, and the earlier file was then refused.

**Cause.** Only a gift finished a stage, so one that wanted no more than it had would have stood for ever. So all lowering was refused.

**Fix.** Under rules 19 a patch finishes such a stage. What a building wants or holds may go down again as far as the built-in number. A chest that holds too much keeps it, and takes no more.

**Cost.** Gifts beyond the lower number are not returned. An added item or building, and a smaller size, still cannot be undone, and PATCHES.md now says so. Rules 18 refuse as before.

**Test.** `patches::a_slip_in_what_a_stage_wants_or_a_chest_holds_can_be_undone_from_rules_19_on`, and `a_stage_is_finished_by_a_patch_that_wants_no_more_than_it_has_been_given`.
