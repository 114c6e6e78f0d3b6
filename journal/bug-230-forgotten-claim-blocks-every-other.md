# Bug 230: a claim that its island has forgotten blocks every other

**Found by** a tester, by reading.

**How it showed.** In a world founded from backups an avatar may remember a claim that the copy of its island lacks. It could make that claim again, but only while the island was wild. Once somebody else had claimed it or built on it,
`claim` was refused everywhere ("Abandon it first"), and so was `abandon`, for ever.

**The cause.** Only the owner's `abandon` made an avatar forget its home.

**The fix.** An avatar that arrives at the home that it remembers forgets it, unless the island is its own or it could claim it there and then. The way home is free, and the page offers it wherever it would offer a claim.

**The test.** `homesteads::a_claim_that_an_older_copy_of_its_island_lacks_is_made_again_or_ends_on_coming_home`.

**The cost.** An avatar that is already on that island has to leave it and come back.

Since [281](bug-281-claim-that-its-island-does-not-know.md) it forgets the claim even if the island is wild.
