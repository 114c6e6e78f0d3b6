# 265. An empty neighbour's festival never ended on the page

**Found by** a tester of [198](bug-198-neighbours-time-goes-back.md)'s fix, in Chromium with real peers.

**How it showed.** Eleven minutes after the fireworks, the way to an island that everybody had left still said "Festival". Its time jumped back at every glimpse.

**Cause.** An empty cell commits nothing, so each glimpse has the time of its last entry.

**Fix.** A glimpse never sets a neighbour's time back, and a festival is shown from afar only while somebody is there (`web/src/game/afar.ts`).

**Test.** `web/test/afar.test.ts`. The case of the time fails without the fix. Those of the festival test a function that is new.

**Cost.** A festival that everybody has left is not announced to the neighbours for its remaining minutes.
