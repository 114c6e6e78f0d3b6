# A harvest used up what a patched building stored

**Found by** a tester, which is a model, in a check of upgrades and patches.

**How it showed.** A barn that both held and yielded lost one stored item at each harvest.

**Cause.** A harvest takes the first item inside any building as its input.

**Fix.** `patch` refuses a new design that holds and makes, unless it is a workshop that sells nothing. By reading, a workshop that sells would use up its takings.

**Cost.** Such designs cannot be added.

**Test.** `patches::a_building_whose_harvest_would_use_up_…`. It failed before the fix. The tester's script and its control hold on real processes.

**Left.** A world that has such a design already still loses items. Mending `next_harvest` changes how a log is applied, so it needs later rules.

## Under rules 19

A harvest uses up only a workshop's own input, so a building that an earlier release patched in keeps what it stores. And a cell keeps the design of a standing building though an order lacks it. Tests: `patches::a_building_that_an_earlier_release_let_both_hold_and_yield_keeps_what_it_holds` and `an_order_that_lacks_a_standing_building_strands_nothing_in_it`.
