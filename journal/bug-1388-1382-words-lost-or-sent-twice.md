# 1388, 1382. A tab lost words, or sent them twice

A tester, which is a model, found these in a browser.

**1388, how it showed.** After Leave, the game's tab said that it "carries on by itself", and took a letter and a line of chat. Play then loaded the new run's address into that tab, and both were gone. Escape threw away a mural in progress.

**Cause.** With the peer away, the words were only in the tab's memory, and the card reused its tab. A mural's strokes were state of its window.

**Fix.** Play always opens a new tab, and the old one reconnects and sends what it holds. A mural in progress belongs to the game, by island, until it is hung up or discarded.
The browser asks before it leaves a page that has typed, painted or unsent work.

**Rejected.** Reusing the tab if the address is the same: the launcher cannot tell whether its player has taken that tab elsewhere. Keeping the words in the browser's storage: whoever takes a stopped peer's port could read them.

**Cost.** Each Play leaves one more tab. Safari on phones does not ask before leaving a page, so there a reload still loses a draft.

**1382, how it showed.** A letter sent in a stopped tab came back to its field and stayed in the outbox, so it was delivered twice. Actions that never left the tab "may or may not have been saved".

**Cause.** A closed client answers `unknown` to everything, and the page handed a letter back after any outcome but `posted`.

**Fix.** A letter is in one place. One that is written after the stop comes back and is not queued. One that was under way stays queued, and says so.
An action that had no connection at any time ends as undone, with "Not sent".

**Tests.** `launcher-players.test.ts`, "a line and a letter that are sent after Leave arrive after Play". `phones.test.ts`, "a mural in progress outlasts Escape…". `stopped.test.ts`.
