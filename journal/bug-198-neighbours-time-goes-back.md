# 198. A neighbour's time went back on the page after a glimpse that failed

**Found by** a tester of the clients, as a lead, and shown by a developer.

**How it showed.** The page runs a neighbouring island's time on from its last glimpse. After a `peek` that failed, or that was older than the last, that time jumped back to the glimpse's own, by up to ten minutes for the Skyspire's island.

**Cause.** One field in `web/src/game/afar.ts` said both when the scene had come and when it had last been asked for.

**Fix.** They are two.

**Test.** `web/test/afar.test.ts`.

**Cost.** None.
