# 87. A page that is loaded from whoever holds the port can read the token (open)

**Found by** a developer, while mending [50](bug-50-token-to-whoever-holds-the-port.md). While a peer is away, another user of the machine listens on its port. The player reloads the game's tab, or the browser restores it.
The other user's page then runs at the game's origin, and reads the token from the browser's storage.

**Cause.** A browser knows a page on loopback only by its port, and any user may take any free port.

**What does not mend it.**

- A key that scripts can use but not read. The false page can use it too, once it has let the real peer have the port back.
- A token for each run, with the lasting one kept out of the browser. The false page installs a service worker, in one line. We tried that in Chromium: its tab was closed, the real server came back,
  and a new tab opened an address with a new path and a new token. The worker answered in the server's place and read that token. `Clear-Site-Data` does nothing, since the server is never asked.
  One run's token suffices to make an invite, and an open tab's way into the next run would be the thief's too. So this would end reloads and bookmarks after a restart, and keep nobody out.
- A service worker of our own, to refuse false pages. The browser fetches its updates from whoever holds the port.
- Refusing other users' connections. The false page runs in the player's own browser.
- A new port at each start. A false page can prepare many ports, and its owner can hold all the others.

So nothing that is done at an origin can mend it, once that origin can be loaded while the peer is away.

**What would mend it** is an origin that nobody can foresee and that is never used twice, such as an address drawn from `127.0.0.0/8` at each start. In the same trial such an origin was untouched, and `api.url` could stay as it is.
We did not build it, since every player would pay, and not only those who share a machine with an enemy:

- Each restart would end every bookmark and restored tab, and the page would forget which letters have been read.
- An open tab would have to call the next run from another origin, which gets 403 by P1, or the peer would have to go on listening at old ones.
- macOS has only `127.0.0.1`, and tunnels and containers forward only that. A random name under `.localhost` would pass those, but not every browser resolves one, and another user could answer it on `::1`.

**Test.** "known issue 87…" in `web/test/proof.test.ts` asserts the fault.
