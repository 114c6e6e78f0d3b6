# Doors: playing with no UDP, or with only a browser

## The problem

Two kinds of friends could not play at all. One sits on a network that passes only TCP, often only to port 443 or through a proxy: `join` there
timed out. The other has a phone and a link, and nothing installed. [The guide](../docs/DOORS.md) says what was built. This says why.

## A peer without UDP

| option | for | against |
| --- | --- | --- |
| **A forwarder with one more carrier** (chosen) | Sessions, sealing, limits and the choice of path stay as they are. The door reads nothing, so any door will do. The choice of carrier is in `link`, so the simulator runs it. | QUIC runs inside TCP, so one lost segment holds up every session of that peer. |
| A public UDP port for each peer, as TURN gives | Others need not know that it is carried. | The door becomes an open relay to any address, and needs a range of open ports. |
| Sessions over TCP, with no QUIC | No double recovery. | A second transport, with its own handshake, limits and bugs. |

Only the first was built. The door gives each WebSocket an address in 240.0.0.0/5, which no real datagram can come from, so the rest of `link` sees one more caller.

**Wrong guess:** that a newcomer would be in as soon as its door answered. It took 5.7 s in the story, because its first messages waited on dials to the
invite's UDP addresses, which had to fail first. Now a session through the door inherits what waited on those dials.

## Where a visitor's peer runs

| option | for | against |
| --- | --- | --- |
| **One peer for each visitor, in the door, with no disk and no seats** (chosen) | It is the player's own code, so the five promises, bans and probation hold by the same lines. Hosts meet an ordinary caller. | A UDP port and sessions for each visitor. Two visitors in one cell each receive its entries. |
| Many players in the door's one peer | Shared sessions and replicas, so it is the cheapest when visitors stand together. | Every message of a player names its sender by the session. All of them, and every limit by sender, would change. |
| The peer in the page, as WebAssembly | The door could not act for the visitor at all. | Megabytes to load, a whole replica on a phone's battery, and several times the traffic. A locked phone stops it. |

Only the first was built, and it was cheap enough. `cargo bench -p driftmoor --bench door`, run once, in the optimised `dev` profile, with the machine at a load of about 100 on 32 cores:

| 250 visitors at one door, three to an island, one action a second each | |
| --- | --- |
| The door's processor, its own hosting included | 0.61 cores, so 413 visitors a core. 250 were asked for. It is plain HTTP, so TLS is not counted. |
| The door's memory | 187 MB |
| Replies to one visitor, as JSON | 2.8 MB an hour |
| An action is saved | p50 36 ms, p99 259 ms; none of 7,495 failed |
| A first login, admission included | p50 1.5 s, p99 3.1 s |

Visitors in one crowd, where each has its own copy of the events, were not measured.

**Wrong guesses:**

- That leaving a visitor out of the overlay's joins would keep it out of routing tables. Showing its standing put it there too.
- That two doors could tell each other of themselves as soon as they met. Each was not yet admitted, so neither knew whether to trust the other, and pages
  had no third door to turn to. They now speak once both standings are shown.
- That saying it has no uplink to spare would keep a visitor from being asked for help. In the lab's first run a door took itself for hidden, and named another door's visitor
  as its rendezvous peer. Trials could choose a peer without UDP as their caller, and counted such peers as kept out by a router. `Link::can_help` now leaves out both kinds.
- That the page could call other doors. The door's content security policy was added to the owner's page's, and browsers obey both. Only a real browser showed it.

## The key

The page keeps the lasting key. A *loan*, signed by it, lets a key of the door's open sessions for ten minutes. The page signs each login, which names the lent key,
and the cell then takes actions signed by that key until the next login. The alternative was to put the loan into every action's signature: nothing in the cell's state,
but over 100 more bytes and a second signature to check on each action, and no fence.

The page is a signing oracle with a list: logins that it has allowed, mail and reports. It signs no invite, permit, order or loan on request.

### A key must cost work, and a phone must make it

A guarded world asks about 65,000 tries of a key. Measured in Chromium on one core of a machine at a load of about 60 on 32:

| way | one try | mean wait on one core |
| --- | --- | --- |
| WebCrypto's `generateKey`, which plain HTTP lacks | 505 µs | 33 s |
| A new seed each try, in JavaScript | 617 µs | 40 s |
| **Stepping** (chosen): add the base point, and share one inversion among many tries | 17 to 18 µs | 1.2 s |

The first two were built, and the first test in a browser timed out on them. Excusing visitors from the work would have let anybody make free keys, and letting
the door do it would have given it the key. A stepped key is a seed and a count, so `wire::SigningKey` reads those too, and it can move to an installed peer.
Anybody could always step like this, so the work was never dearer than that for somebody who wanted many keys.

## Found by the outside check

- **780.** The visitor's peer at an earlier door said goodbye on its links. Hosts then kept the link for the leaver, as they do for an installed twin that has votes to hand on, and went on
  sending into its session until that was idle: 22 s. The first mend, that a visitor's peer says goodbye only to its cell, cured a closed page, and made a door's pause of 3.7 s *worse*:
  5 of 10 visitors then waited over 50 s, where 2 had waited 23. The root was that hosts answered a key on the session that had opened last, which may be the woken door's.
  They now answer under the lent key that spoke last. After that pause 20 of 20 waited 3.0 to 3.4 s, and after a closed page 10 of 10 waited 0.3 to 3.9 s.
  A door with altered code can still take the answers away, until its loan lapses.
- **761,** from the test in a browser, had the same root. A page that stayed open while its player came in elsewhere heard nothing, not even that it was fenced.
- **781.** A peer of a small world stored all whom it had met as contacts, visitors too, and put them into its routing table when it restarted. Births then waited for them as founders.
  They are now left out of what is stored and of the founders, and a key that is heard under a loan leaves the table.

## Still open

- **760.** In a simulated world of 40 where a fifth have no UDP, one of three doors was paused. Visitors were at the next door after 2.6 to 3.4 s, and in play
  0.3 to 4.1 s after that. Where the rest of the time goes was not traced. A guess: the new peer's lookups wait on the paused door and on the hosts that it carried, which
  the door knows to be down. A door could hand over its own route to the cell.
- **762.** In the benchmark's one run, when the door of all 250 was paused, at least one visitor's action ended as `unknown`, and the benchmark stopped there. It now counts those.
  The cause was not traced: the machine was overloaded, and a door whose threads are late refuses visitors.

## Not done

- The live lab refuses doors, and `everybody.toml` has not been run at any size. The one run of the lab is 760's: for visitors `seen_ms` had a p50 of 122, for peers without UDP 141, and for others 95.
- The fuzzer's target `door` has had 147,714 blind mutations of its seeds, with no panic, and no run that was guided by coverage.
