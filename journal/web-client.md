# The game in the browser

The page has to be honest about a world that may be late, stay smooth with 900 avatars, and come out of a binary that
builds without Node.

## Getting the page into the binary

| option | why not |
| --- | --- |
| `build.rs` runs npm | Every `cargo build`, the lab's included, would need Node and a registry. |
| Commit the built page | 744 kB of minified files, changed by every edit, and nothing to say when they are out of date. |
| **Embed `web/dist/page` if it is there** | Chosen. A peer built without it serves one sentence that names `cargo xtask build`. |

These were weighed, not built. Cargo runs a build script again on every build while a path that it watches is missing,
so `web/dist/` is committed, empty, and the page goes one level down. `xtask` builds the page only when a source is
newer, since a new page links the peer again.

## Pending is drawn over the scene, never into it

The usual way is to apply one's own action to a copy of the state and roll back when the server disagrees. That needs
the rules' decisions in TypeScript, and shows things as true that are not. Here the scene holds only committed events.
A pending action is a row in a list, and each part of the screen draws its ghost: a `+1` beside a stack, a pale
building, an avatar that sets off at once. Undoing is ceasing to draw. An event may come before or after its outcome, so
the ghost goes with the event, and the word "saved" comes only with the outcome.

So the page mirrors only `View::apply` and `Satchel::apply`. A test plays the rules' careless players afresh, 3,508
events of all 19 sorts, and compares the view, five satchels, the nodes' stocks and the items picked for every design
after each one. Four mistakes were planted in the mirror to try it (an offer kept after a trade, an offer kept after its
taker left, rounding down for towards zero, a tie broken the other way), and it caught all four.

Avatars are not placed by the tick. Each walks towards its latest goal at the rules' pace from where it was last drawn,
which is smooth however events are bunched, and ends at the same goal.

## A frame with 900 avatars

`npm run frames`: 900 avatars that each act once a second, at 1280x720 for 30 s, fed by a scripted peer. Headless
Chromium had no GPU, and shared 32 cores with a load average of 80 to 220. Script in a frame, PixiJS's included:

| renderer | CPU ms: p50 | p99 | max | wall ms: p50 | p99 | frames a second |
| --- | --- | --- | --- | --- | --- | --- |
| **WebGL** | **2.2** | **4.1** | 5.8 | 2.7 | 21.4 | 9 |
| WebGL, an earlier run, not minified | 2.9 | 5.4 | 9.1 | 3.1 | 12.3 | 10 |
| PixiJS's 2D canvas | 13.7 | 23.0 | 25.5 | 13.7 | 25.8 | 25 |

Between frames, events and panels take 14 ms of CPU a second. WebGL is kept, and the canvas is what a browser without
WebGL gets. The frame rates say only that there was no GPU; nothing has been measured on one.

The first measurement used `performance.now()`, and its p99 of 18.8 ms looked like a miss. The thread's own clock, from
Chromium's trace, showed that the tail was time spent waiting for a core. Both are printed now.

What keeps it cheap: an island is drawn once, into one texture; all 176 looks of an avatar are on one sheet; and in a
crowd only eight neighbours and five speakers are named. Names are elements, so that text is only ever text, and the
page's policy forbids inline script as well.

## Splitting a local network

The lab's link emulator could do it, but it needs Linux, a C compiler and addresses all over 127/8, and its threads wake
every 250 µs, which is no thing to leave running on a laptop. The launcher has a plain UDP switchboard instead. Its first
version dropped datagrams from any address that it did not know, so an invite to a local world did not work; guests now
get a port of their own. The atlas reaches the launcher on a WebSocket whose path is a secret. A peer has no code for
any of it.

## What went wrong

- Some islands were missing from the first screenshot, all of them frost, so the biome was blamed. It was their scale:
  PixiJS's `CanvasSource` sets a canvas's size again when a resolution does not divide it evenly, which clears it.
  `ImageSource` leaves it alone.
- Speech was kept by sprite, so whatever somebody said before the first frame after arriving was lost. The test for
  markup found that.
- With WebGL in software, a page took about 800 ms to show a read or an action that the command line finished in 10 ms
  or less on the same peer. The times that the page shows include its own stalls. The browser tests ask for reduced
  motion, under which the page draws five frames a second, and all but one use the plain canvas.
- On two cores, the test that kills the coordinator in mid-trade failed once: the trade never showed. The coordinator
  had been the accepting player's own peer, and the test had left it dead. When the next test restarted it, 90 s later,
  the page sent the acceptance that it had kept pending, and the trade happened once. The test now restarts a player's
  own peer after the failover, and no other.
- The guide in `docs/EXTENDING.md` was followed in a fresh clone, as far as both compilers. That found one file more
  than it named, an exhaustive `match` in the bot, which now lets new actions pass.

## A second look at every screen

`npm run screens` pictures them at 1280x720 and 1920x1080. We also followed the first goals from a fresh clone, by their hints, and pressed each of the
atlas's buttons. The clone took 1 minute 55 to reach a world, on a busy machine that had the crates already. Three things were wrong:

- **The heading counted the cell's hosts,** and said 8 when there had long been 9. No event tells of a change to the group. Only the atlas, which asks, shows it now.
- **The atlas counted frozen cells as repairs under way.**
- **Names covered each other** wherever players stood together, which is at every node. They are now stacked. Measuring them for that laid the page out within a
  frame, and took the p99 of 900 avatars to 12.3 ms. With their size guessed from their length it is 4.9 to 6.1 ms of CPU in three runs, and at most 6.7. With cores to spare, the wall clock agreed: 5.3 at p99, and at most 7.1.

## Not done

There is no sound and no layout for a phone. Goals are kept in the browser, so another browser starts them again. The
atlas shows which voters are down only in a local world, since a peer's status has only their count.
