# Doors: playing with no UDP, or with only a browser

## The problem

Two kinds of friends could not play at all. One sits on a network that passes only TCP, often only to port 443 or through a proxy: `join` there
timed out. The other has a phone and a link, and nothing installed. [The guide](../docs/RUNNING-A-WORLD.md#doors) says what was built. This says why.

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

## The first runs of `everybody`

A short form of it was run at 250 peers: 30 s of warm-up, 40 timed seconds, and two of the six doors crashed. Seed 1.

| | `door_switch_ms` p50 / max | `visitor_seen_ms.p50` | unanswered | refused |
| --- | --- | --- | --- | --- |
| Before | 4,336 / 5,510 | 188 | 184 | 7 |
| With 920 and 760 mended | 3,384 / 4,802 | 178 | 28 | 14 |

- **920.** Four of some fifty visitors never got into play. A visitor's peer asked its door's own peer once, and the overlay forgets a contact that does not answer. A door that was busy just then
  left it alone for ever, while the door's pulses told the page that all was well. It now asks each second for as long as it knows nobody.
- **760.** A switch was 2.55 s of silence, a pause of 0.25 s, three round trips to the next door, and then 0.8 to 1.3 s in the ten cases that were traced. In that time the new peer looked its cell up, beside the
  seventy handshakes of joining the overlay. Three changes were made together: the page brings the route to its cell along, as hearsay, and the join waits until the player is in, which took the last part down to 0.4 s in the best case.
  And the door speaks twice a second, so the page can give it up after 2 s and still sit out a stall of 1.5 s. That is 0.5 s.
  The guess had been that the new door should hand over its own route. It seldom has one.
- **921.** An unlocked phone took its own sleep for the door's silence, and moved to a farther door.
- **922.** In the simulator a visitor's repeated action ended `unknown` after ten seconds, and those behind it were refused. It looked like 762, and was the stand-in for X25519, which took the player's key for the lent one.
  So no voter's code ever matched. Real keys were not affected.

The whole six minutes were then run at 200 peers, with seed 2, cells of 100 KB, a warm-up of 45 s and the model of QUIC. Every line held:

| `native_seen_ms` | `visitor_seen_ms` | `blocked_seen_ms` | `door_switch_ms.p99` | `saved_within_1s` |
| --- | --- | --- | --- | --- |
| 125 / 248 | 156 / 351 | 174 / 437 | 3,881 | 0.99888 |

A live run of 100 peers for 100 s broke no promise, and its longest switch took 4,847 ms. The machine was 99.9% busy, and it missed all the lines on `seen_ms` and `saved_within_1s`.

## When a full door falls silent (762)

In the benchmark, two or three of 250 visitors still ended `unknown`, and in one run on an overloaded machine 59 did. The client's calls were logged.

- Those few had come in the door's first second, before it knew the other door. A page learned of doors only from its welcome, so they called the paused one for ever. A door now names the doors that it meets later.
- The next door, with 250 arrivals at once, took over 1.5 s to welcome 170 of them. The Rust client then gave it up and called the paused door again. The page never did that. The client now waits as the page does, and calls the next door meanwhile.

After both, none of the 250 ended `unknown`, but they took 6.2 s (925). The machine's load was 67 on 32 cores, and the time was not traced. Each of them has a handshake with each of the 14 peers, since in a small world the join is not put off.

With TLS the door carried 341, 361 and 349 visitors a core. Its profile is flat: the kernel 18%, the C library 11%, `link` 10%, `peer` 9%, tokio 8% and QUIC 5%. Giving each visitor's peer a task of its own, so that a datagram does not poll the WebSocket too, gave 428 in one run at a lower load.

**923.** A peer without UDP waited 4 s for a door that had crashed together with its own, and was out for 7.3 s. The first call now gets 1.2 s, and each next as much more. Calling two at once, as a page does, would have needed two WebSockets in both shells.

### 925, traced

The 6.2 s were mostly the machine's: with cores to spare, the same program takes 3 s. Two faults showed where the processor is short.

**Each arrival shook hands with every peer of a small world before it played.** A large world's join was put off already. Now a visitor who brings a route puts it off among 9 to 19 peers too, and joins 3 to 15 s later, by lot.
On the way in it meets the voters of its cell, and at most three others. Among fewer than nine it must know that the world is tiny, so nothing is put off there.

| the last visitor is back after | before | after |
| --- | --- | --- |
| Simulated: 185 move to a door with two cores that has some 70, among 11 peers. One seed, and only this change | 5,595 ms | 4,066 |
| The benchmark on all 32 cores, with priority over the machine's other work | 3,204, 3,260, 2,923 | 3,041, 3,054, 3,085 |
| The same, with its 14 peers and the clients all on four cores | 6,930, 6,115, 6,530 | **5,571, 5,458, 6,078** |
| Simulated: 226 move to a door with two cores that has some 270. The median | 6,320 | **4,720**, and some never |

The benchmark's runs alternated, but for the 3,041, and all had the mended client. On four cores the hosts took three of them, from half a second after the pause, which is before any visitor had moved.
The next door got 0.7 of a core, and needed 3.3 core-seconds in all. In the last row the door is at its limit of 250 a core, where the simulator's costs use all of its processor, and it does not recover within the 12 s that were timed. Real doors carried 333 to 493 a core.

**The price:** a crossing in those first seconds often takes 0.6 s more, in a third to a half of the cases tried. The visitor asks again after that long, and only then finds a second witness of the route.

**A door that refused was not asked again for six seconds.** On a starved machine 89 of 250 ended `unknown`, and the rest took 11 s. By reading, the rush made the next door call itself full for a moment, and the client then waited out the door that it had just lost.
That one is now passed over after a refusal, and is called first in the next round. The page begins that round after 0.5 to 1.5 s, where it was 1 to 2. `web/test/doors.test.ts` shows it in virtual time. The starved run was not repeated.

## `everybody` at larger sizes

Both runs were whole, with cells of 200 KB. Neither broke a promise.

| | `native_seen_ms` | `visitor_seen_ms` | `blocked_seen_ms` | `door_switch_ms.p99` | `saved_within_1s` | `join_ms.p99` |
| --- | --- | --- | --- | --- | --- | --- |
| The lines | 135 / 300 | 190 / 500 | 210 / 550 | 5,000 | 0.998 | 4,500 |
| [400 live](../results/everybody-live-400.json), seed 6803, before 925 | 131 / 296 | 170 / 446 | 198 / **586** | 3,683 | 0.99888 | **9,000** |
| [1,000 simulated](../results/everybody-sim-1000.json), seed 6805, with the model of QUIC | 124 / 277 | 164 / 430 | 178 / 473 | 4,142 | 0.99883 | **5,413** |

The live machine was 99.8% busy, and `link_late_ms` was 1.0 at p99. An earlier live run got three cores, and was ended in its audit. **4,000 were not simulated to the end:** a second cost 27 core-seconds, so the run needs about four core-hours. Two attempts were ended in the warm-up.

**1052.** The live run's two joins over the line, of 32, were its two newcomers without UDP: 6.6 and 9.0 s, of which 1.6 and 2.2 s passed before a door carried them. The simulated run's one, of 63, was not traced. Nor was the 586.
By reading, such a peer can ask nobody without a session, so each step of a lookup costs the door's handshake and then its own. It also stays with the first door of its invite, which is near the inviter and may be an ocean away.
A twentieth of all joins are such, so this decides the p99 at any size. The door could look cells up for it, and it could move to a nearer door. Neither was built.

## Found by playing

A model that wrote none of this played as a visitor, with the page's own code.

| | what happened | now |
| --- | --- | --- |
| 950 | A friend in the old world took a successor's founder for a voter that is up, by way of her door. | Those who have heard get silence at one address each, and a door gives each connection a new one. The friend now calls no door for ten minutes that has itself told of a successor. Silence for a whole home would have kept the news from its other peers. In a story she was up for 77 s of 90, and now for six at most. `status` also went on naming a door that had been given up. |
| 951 | After a door had followed a successor, its pages said only that no door answers. | They say to ask for a new link. |
| 952 | A door that had lost the other peers kept its visitors, since it still pulsed. | A visitor's peer that is out of play, and has heard nobody but its door for 3 s, hangs up if there is another door. The simulator's door does not. |
| 953 | So did a door that was too old for an ordered release. | It refuses, as `closed`. |
| 954 | Visitors counted as peers with their door's release, and so could block an order or let it through. | They are not counted. |
| 956 | A door whose owner was banned went on serving. | It refuses, as `closed`. **With altered code it still could:** hosts do not know which door a lent key is at. The loan would have to name the door. It has an expected failure. |
| 957 | A door's owner who used her own key at her own door waited for ever. | The door says why it cannot take her, and the page tries another. |
| 960 | The mends of 953 and 956 were half done: a page that was sent on in the middle of play stayed at "joining" until it was reloaded. It kept its line, which had signed its one login, and so refused the next door's. The first test used the Rust client, which has no such rule. | It begins a new line, as when a door falls silent. |

**924.** A door for one home was put into the links of friends in other homes, where its address leads elsewhere.

**1050.** Following a successor dropped the list of doors. A peer without UDP then knew only those of its old invite, and with none there could reach nobody. The list now goes along.

## Not done

- **1051.** When a phone changes its network, its old door runs its peer for another 30 s. That one renews its feed, so hosts answer it in place of the new one, and it follows the avatar to the next cell and takes the answers there.
  In small worlds on a perfect network, 2 of 12 first crossings after such a move took 5.1 s, and none of 12 with the old peer killed. A longer story of 39 moves had none over 1.4 s, so there is no test. Hosts would have to prefer the lent key of the highest login.
- In the test of five friends, the phone was in play after 2.7, 7.9 and 2.4 s, on an overloaded machine. The slow one was not traced.
- The fuzzer's target `door` has had 147,714 blind mutations of its seeds, with no panic, and no run that was guided by coverage.
