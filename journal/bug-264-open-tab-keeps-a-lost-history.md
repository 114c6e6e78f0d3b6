# 264. An open tab went on drawing a history that had been given up

**Found by** a tester of the clients, in Chromium with real peers.

**How it showed.** After an accepted loss, the cell went past the version that the tab had seen, and the notice to reload went by itself. The page kept the lost ground of one patch, threw an error, and named a neighbour after a claim that was gone.

**Cause.** The page remembers ground and neighbours, and nothing told it that those were of another history.

**Fix.** It reloads itself when a cell that it has shown comes in a later era (`web/src/connect.ts`). A tester still saw the error once before the reload, so a patch that has lost its chunk is now blank again.

**Test.** "an island that goes on in a later era is drawn afresh…" in `web/test/page.test.ts`, and "a patch whose chunk was given up…" in `ground.test.ts`.

**Cost.** One reload. A neighbour that alone was set back keeps its old glimpse, until it has passed that version or the page is reloaded.
