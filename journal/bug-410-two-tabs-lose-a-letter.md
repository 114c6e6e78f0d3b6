# 410. Two tabs overwrote each other's undelivered letters

**Found by** a tester (a model), in Chromium.

**How it showed.** Each of two tabs sent a letter while their peer was restarted. Only one ever arrived.

**Cause.** All letters were one preference, and the last writer won.

**Fix.** Each letter is a preference of its own, which can be removed. A list that the last release left is taken over.

**Cost.** None seen.

**Test.** "two tabs that write while their peer is stalled lose neither letter" in `web/test/letters.test.ts`.
