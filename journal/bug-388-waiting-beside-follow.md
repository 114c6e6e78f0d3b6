# A card waited for a friend who was in the successor

Found by a tester, which is a model. At first it was green.

**Cause.** The card's state took no account of successors.

**Fix.** Once the news has come, the card says "It has a successor", and names nobody to wait for. Until then it can still be green.

**Test.** "beside Follow, a card waits for nobody", in `web/test/cards.test.ts`. It failed in a browser on the earlier program.
