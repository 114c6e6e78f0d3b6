# Bug 83: `abandon` erased tiles and ripe crops

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**How it showed.** GAME.md says that an abandoned homestead is common land with all that was on it. Its tiles vanished, and nothing that was ripe could be harvested.

**Cause.** Both lay in `view.homestead`, which the event dropped.

**Fix.** They move to `view.remains`, with the tick. Anybody may harvest what was ripe by then. No more ripens, or one player could claim and abandon island after island
and have any number of windmills. A new claim inherits the tiles.

**Test.** `homesteads::an_abandoned_homestead_keeps_its_tiles_and_what_was_ripe_but_yields_no_more`.

**Cost.** A byte in every view, and a change of the rules.
