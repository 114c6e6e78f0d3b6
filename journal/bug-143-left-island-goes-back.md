# 143. The page showed an island that was left as it had been before the visit

**Found by** a tester of the clients, in Chromium on real peers.

**How it showed.** Change an island and cross to the next: for up to 8 s the first was drawn without the change. A failed `peek` also made a built island look empty.

**Cause.** `Afar` fell back on its last `peek`, from before the visit.

**Fix.** It keeps the player's own scene too, and an error replaces nothing.

**Test.** "an island that the player has left…" in `web/test/page.test.ts`.

**Cost.** None.
