# Of two patches at once, one was dropped

**Found by** a tester, which is a model.

**How it showed.** Both commands said "That is order 2". One building left the catalog, with a saved item.

**Cause.** Nothing put orders in sequence, and the higher rank replaced the lower whole.

**Fix.** That of [303](bug-303-founder-signs-over-a-patch.md). The loser signs again on top of the winner. But a file has the tables whole, and would then undo the winner's numbers. So the peer remembers the tables that its clients last read or wrote, and refuses any change that the file would not make to those.

**Cost.** One who means to undo another's patch must run `tables` first. A restart counts as having read the stored tables.

**Test.** `order_races::of_two_patches_at_once_…`, with the root's coordinator cut off at six moments; `a_release_undoes_no_patch_…`; `tables_that_would_undo_a_patch_…`. Each failed before the fix. The script and its control hold.

The first draft of these tests added no building, since its marker was not in the file. They failed with the fix too, which showed it. Once mended, they were run against the old code again.

**Expected to fail:** `earlier_signers::of_two_such_patches_at_once_each_that_is_confirmed_holds`.
It plays two peers of 0.1.0 by signing both orders on the same one and publishing them. Both are confirmed, and one design is lost. That program itself is not run.
