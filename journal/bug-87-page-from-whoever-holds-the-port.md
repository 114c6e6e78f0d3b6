# 87. A page that is loaded from whoever holds the port can read the token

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

**What mends it** is an origin that nobody can foresee and that is never used twice, such as an address drawn from `127.0.0.0/8` at each start. In the same trial such an origin was untouched, and `api.url` could stay as it is.
At first we did not build it, since every player would pay, and not only those who share a machine with an enemy:

- Each restart would end every bookmark and restored tab, and the page would forget which letters have been read.
- An open tab would have to call the next run from another origin, which gets 403 by P1, or the peer would have to go on listening at old ones.
- macOS has only `127.0.0.1`, and tunnels and containers forward only that. A random name under `.localhost` would pass those, but not every browser resolves one, and another user could answer it on `::1`.

**Fix.** Each run of a peer, and of the launcher, draws a name under `.localhost` and a token. We took the name over an address from `127.0.0.0/8` because it passes tunnels, and macOS lacks those addresses.
Most of the price above turned out to be avoidable:

| cost | what we did |
| --- | --- |
| Another user answers the name on `::1` | The peer holds its port on both addresses, or does not start. |
| An open tab dies at a restart | It proves the run's token, is given the lasting one, and keeps that in a module's variable. Its old name still leads to the port, so it calls nothing across origins. |
| Read letters and the sound switch are forgotten | The peer keeps them, in `preferences.json`. Two browsers now agree on them too. |
| Safari may not resolve the name | On macOS the peer asks the system first, and falls back on the address. That has never been run. |
| Bookmarks, and a reload after a restart | Paid. The page says where the new address is, and `driftmoor page` prints it. |

We also weighed sending an open tab to the new origin by itself, which would keep reloads working. It throws away drafts and actions whose outcome is still unknown, so only the tab's links lead there.
A redirect by the server cannot do it: whoever can ask for the page would get the token.

**What the memory needed.** A false page at the old origin must have no way into the live tab. It had three: the atlas's `opener`, the name that the launcher gave the game's window, and Pixi, which fetched
its renderer only once there was a scene, so that a service worker could have supplied it. Windows now have no name and the atlas no opener, and all of Pixi is preloaded. (Bundling it as one file left five stubs that were still fetched late.)

**A wrong guess** was that listening on `::1` is free. The launcher's check of a ticket's owner compared only the ports of an IPv6 connection, which an IPv4 socket of root's with the same ports would have passed. It compares addresses now.

**Tests.** `web/test/origin.test.ts`, with a real server on the port and a real service worker.
