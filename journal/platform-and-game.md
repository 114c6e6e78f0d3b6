# A platform that does not know the game

## The problem

Eighteen files of `peer` imported Driftmoor's rules. Satchels and slots were in the messages between peers, murals in the feeds, and the size of a logbook's
page in the code by which followers put off applying a log. Nobody could run another game, or change this one without reading the peer.

## What was chosen

At the split, `crates/game` had three object-safe traits over bytes: `Game` (8 methods), `Cell` (12, of which 2 have defaults) and `View` (4, 1). The aim was one. But a cell and a
watcher's view are long-lived objects, and a single trait would either decode them for each call or hand out handles. The alternatives below were reasoned, not built.

| choice | instead of | because |
| --- | --- | --- |
| `&'static dyn Game` | making every type of `peer` generic | No signature changed but those that touch the game, and a sandboxed module has no Rust types to give. |
| A game implements the traits over bytes itself | a typed trait and an adapter | `decode(action)` is one line a method. An adapter would list the interface twice. |
| The platform counts who is present, and caps the crowd | asking the game | Three methods fewer, and the bound on an image is the platform's to keep. |
| The game says what an event means for a player (`follow`, `answers`) | an envelope around each event | Sender and fingerprint would add about 6 bytes to a walk of 4. The price is that a game with a wrong `answers` can acknowledge the wrong action. |
| A breach is a number | bytes | Forty outcomes cross every border with each avatar. |
| The shell translates to JSON, by a `Dialect` | the peer knowing JSON | The protocol keeps its words, `satchel` and `mural` too. The generated TypeScript came out the same, but for one new breach. |
| Rules never read a chunk | loading chunks with the cell | Waking a cell stays synchronous, and no step waits for a disk or a peer. See [homesteads.md](homesteads.md). |

An opaque event needs a length, one byte. It was won back by folding an event's age, which is nearly always zero, into the tag of its action's id.

## Measured

The commits before and after, three seeds each. `evening` had 300 peers for 4 minutes, and `festival` 600 peers, all in the crowd. No promise was broken.

| | before | after |
| --- | --- | --- |
| `evening` `seen_ms.p99` | 186, 172, 176 | 188, 175, 177 |
| `evening` `cross_ms.p99` | 532, 522, 504 | 570, 486, 492 |
| `evening` `uplink_share.p99` | 0.456, 0.442, 0.449 | 0.450, 0.435, 0.447 |
| `festival` `crowd_seen_ms.p99` | 227, 219, 223 | 221, 219, 220 |
| `festival` `cross_ms.p99` | 1,060, 1,084, 1,068 | 1,080, 1,092, 1,068 |
| `festival` `uplink_share.p99` | 0.476, 0.518, 0.508 | 0.481, 0.525, 0.508 |
| processor seconds to simulate a crowd of 200 for 4 minutes, on a busy machine | 51.7, 52.3, 50.6 | 57.4, 54.6, 55.4 |

So the figures are within noise, but a crowd costs about 8% more to simulate. Each watcher now allocates each event and decodes it three times: for the view, for its
own player, and for its client.

The proof is `examples/marbles`, 258 lines, which links none of Driftmoor's three crates. It passed on real processes and in the simulator at its first run, with about 1,100
crossings and 44 to 75 elections in each of four seeds. With the planted bug `AbortAfterDeparture` its test fails.

## What is left

- The lab's players and checker know only Driftmoor. Another game gets the peers, links, disks and faults, and brings its own.
- A change to the platform's part of a cell's state is guarded by Driftmoor's `RULES_VERSION` (`peer/src/formats.rs`). It belongs under `WIRE_VERSION` and `DISK_VERSION`, or
  another game's peers of two releases would not refuse each other.
- The coordinator's guess at a view's size, 4 KB and 75 bytes a player, is still Driftmoor's. So is the word `driftmoor` in the shell's advice.
- A crossing cannot be signed, so a game cannot safely charge for one.
- The rules do not change by an entry in the log: a world keeps the rules that it was founded with.
