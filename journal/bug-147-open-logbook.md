# 147. The page's open logbook never caught up

**Found by** a tester of the clients, in Chromium on real peers.

**How it showed.** A friend's entry did not appear until the window was opened again, and an error stayed after the cell had resumed.

**Cause.** The page was read again only when it was turned, or after the player's own writing.

**Fix.** It is read again after every writing and new view, and after an error. Sealed pages are counted from the first, so that one more does not shift them.

**Test.** "the open logbook shows…" in `web/test/page.test.ts`.

**Cost.** An `audit` for each writing while the window is open, four a second at most.
