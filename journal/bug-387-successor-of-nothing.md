# A join that never got in offered a successor

Found by a tester, which is a model. Its error stayed after the join had succeeded.

**Cause.** Any wait brought the offer.

**Fix.** An unused folder gets none, and an error goes with its offer. The latter has no test.

**Test.** "a join that never got in offers no successor", in `web/test/cards.test.ts`. It failed in a browser on the earlier program.
