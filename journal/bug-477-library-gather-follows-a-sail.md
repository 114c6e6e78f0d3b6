# 477. The library's `gather` followed a sail

**Found by** a tester (a model), on real processes.

**How it showed.** It gathered on the next island, and answered `saved`.

**Cause.** Each round took its cell from a new look, and the walk named none.

**Fix.** The first look binds the walk and every round.

**Cost.** None.

**Test.** `web/test/gathering.test.ts`. Its first form passed without the fix, so it now picks a node that needs a walk.
