# A patch that only just fitted disabled the recovery key

**Found by** a tester, which is a model, in a check of upgrades and patches.

**How it showed.** `recovery use` said that there was no room in the order.

**Cause.** Tables and charter share one limit, and none of it was kept for a takeover.

**Fix.** Every order is measured as it would be with a recovery key named and used (`Order::len_with_takeover`).

**Cost.** Patches have about 200 bytes less.

**Test.** `order_races::the_longest_patch_leaves_room_…`. It failed before the fix. The tester's script and its control hold on real processes.

**Left.** An order that an earlier or altered program has filled still has no room. Cells apply the limit, so leaving a takeover out of it needs later rules.

**Expected to fail:** `earlier_signers::the_recovery_key_works_after_the_longest_such_patch`.
It signs and publishes a full order, as 0.1.0 would. The takeover is refused, and works if the order is 300 bytes shorter.
