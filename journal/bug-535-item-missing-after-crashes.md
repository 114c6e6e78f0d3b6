# 535: an avatar lacks an item after most peers crash

Mended. **The judge was wrong, and nothing was lost.**

**Found by** the swarm: `driftmoor-lab swarm --seed 70000000005 --runs 1 --keep-going`. The world has three `amend` events, and 70% of its peers crash every four seconds.

```text
vanished in cell 17: an avatar lost items that no action explains
     20.127 s  439de8de was in, or had departed for, cell 17
     23.230 s  439de8de is here at version 44, without [17.7], with []
```

**Cause.** The player had seen version 38. At 20.513 s it sent `Build` of `binaa`, which an `amend` had added at the cost of any one item, and then its peer crashed.
Back at version 44, it retried, and was told that the action was saved as version 40. For an action whose event nobody saw, the judge took the cost from the built-in catalog, where an unknown design costs nothing.

**Fix.** The judge knows that the swarm's added buildings cost one item, as it does for the lab's added recipe. Any other unknown design still explains no loss.

**Tests.** `items::a_patched_building_that_nobody_saw_explains_its_cost_and_no_more` and `items::a_patched_building_that_was_refused_explains_no_loss` fail without the fix.
They also demand that a second missing item is caught, and one that is missing after a refusal. The seed is back in `seeds::worlds_under_earlier_rules_…`.
