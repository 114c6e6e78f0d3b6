# The old card offered Play after a move

Found by a tester, which is a model. It ran the outdated world, in green.

**Cause.** Nothing recorded the move.

**Fix.** Both ways of moving leave a mark in the folder. The card says so, and the launcher refuses Play until the player joins again or takes the move back. `driftmoor run` does not heed the mark.

**Test.** "the card of a world that has moved says so, and plays only once the move is taken back", in `web/test/cards.test.ts`. It failed in a browser on the earlier program.
