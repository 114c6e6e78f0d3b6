# 87. A page that is loaded from whoever holds the port can read the token (open)

**Found by** a developer, while mending [50](bug-50-token-to-whoever-holds-the-port.md). While a peer is away, another user of the machine listens on its port. The player reloads the game's tab, or the browser restores it.
The other user's page then runs at the game's origin, and reads the token from the browser's storage.

**Cause.** A browser knows a page on loopback only by its port, and any user may take any free port.

**What does not mend it.**

- A key that scripts can use but not read. The false page can use it too, once it has let the real peer have the port back.
- Storing nothing, or a token for each run. The false page can install a service worker, which sees the token in the next address that is opened.
- Refusing other users' connections. The false page runs in the player's own browser.

What would mend it is an origin that is never used twice: a new port and token at each start. That breaks the promise that `api.url` lasts, and an open page could not reconnect.

**Test.** "known issue 87…" in `web/test/proof.test.ts` asserts the fault.
