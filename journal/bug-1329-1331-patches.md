# 1329, 1331. A patch was taken in part, or let the Skyspire crumble

**Found by** a tester (a model), on real processes.

**How it showed.** An item whose cost was only `any` got no recipe, and a field of another list was dropped in silence. A building of rank 10 displaced the Skyspire.

**Cause.** All lists share one kind of row, and only `from` made a recipe. Only its rank kept the Skyspire standing.

**Fix.** `any` makes a recipe. A file is refused if a field does not come back from the catalog that it makes, but for the `ticks` and `needs` of a withdrawn recipe.
From rules 21 on the shared building never crumbles. Refusing such ranks would not have helped a world that has the patch already.

**Cost.** None. A Skyspire that has crumbled stays gone.

**Tests.** `patches::a_patch_is_taken_whole_or_refused`, and `works::the_skyspire_never_crumbles_…`.
