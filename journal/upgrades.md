# Upgrading a world while it runs

**The problem.** With one recipe's time changed from 15 to 16 ticks, or one word of a description, the program refused `run`, `join`, `backup` and `new --from`.
Players update when they please, or never. Entries are hash-chained and checkpoints are signed, so neither can be translated at a link or rewritten by a migration:
whatever a replica computes can change only by an entry in its cell's log. [RUNNING-A-WORLD.md](../docs/RUNNING-A-WORLD.md#patches-and-releases) says what was built. The options below were weighed by argument,
and only the chosen ones were built and measured.

## Orders

| | for | against |
| --- | --- | --- |
| A chain, each order naming the last | The first design. | Two orders signed at once split the world, so one cell must serialize them, and a patch waits for that cell. Every peer keeps them all. |
| **Each order is whole, and the highest rank holds** | Gossip is one number. A cell that slept through any number of orders takes one entry. | Of two patches at the same moment one is lost. |

The rank is the rules, then a serial that only the founder signs, then the order's number, then its hash. So a dismissed deputy cannot outbid her, and no patch takes rules back.

## Tables

| | cost |
| --- | --- |
| The whole catalog in each view and checkpoint | Kilobytes in each crossing. Its source is 14 kB. |
| Its hash, and a store beside the cells | A replay, a backup, a thaw and the judge all need that store. |
| **The entries that differ from the built-in catalog, in the view** | One byte without a patch. Under 80 for a new item, a changed recipe and a withdrawn one. At most 12 kB. |

Items were named by their position, which means nothing in a cell that is behind, nor to the shell that writes JSON. An added item is instead its id, packed into 64 bits.
So transfers need know nothing of patches: an unknown item is inert. The price is ids of 12 letters, and nine bytes in place of one.

## Releases

A cell switches when seven of nine voters can run the rules. With a tenth of all peers never updating, by calculation:

| wait for | groups of nine that must first replace somebody | spare voters just after |
| --- | --- | --- |
| All nine | 61% | 4 |
| **Seven** | **5%** | **2** |
| Five | 0.1% | 0 |

A peer that is too old loses its seats just as an expelled one does, which took one predicate. Having it say that it is leaving would have been as short, but a leaver is no
rendezvous peer, so a world whose only open peer is old would fall apart.

- **Births name no version.** A newborn begins under the first rules, and its first entry takes it through all the rest.
- **Actions name no version.** They are only ever added, and a coordinator refuses one that is newer than its cell. An old one in flight is judged by the new rules.
- **A traveller names its rules,** and lands only in a cell that has got as far. `Depart` does not abort if its source has switched since the reservation: the avatar waits a little.
- **Messages grow at their end,** and the handshake names the oldest version that is spoken, so nothing is negotiated. A change that cannot be made so does not roll,
  and the players of such a release get only a line in the log.

`models/src/switch.rs` has 30,264 states, and fails without each of its five guards.

## Measured

`patch-day`, simulated with 400 of its 4,000 peers and the light model of QUIC, seed 1, one run, before the work on nearness:

| figure | | limit |
| --- | --- | --- |
| `seen_ms.p99` | 244 | 300 |
| `saved_within_1s` | 0.9997 | 0.998 |
| `stalled_players` | 0.0045 | 0.02 |
| `cross_ms.p99` | 1,168 | 1,500 |
| `old_rules_share`, `frozen.cells_at_end` | 0, 0 | 0.001, 0 |

In the ten seconds after the order `seen_ms.p99` was 327, against 247 before and 229 after, and a peer sent 251 packets a second against 92: all laggards are replaced at once.
Spreading that out has not been tried. A live run of 24 peers and two programs, with two coordinators losing power every ten seconds through the roll and the switch, broke no promise.

`patch-day` ran live with 60 peers and two programs, on a machine with three times as much work as cores. It broke no promise, froze no cell and left no action under the old rules.
It missed its four lines of speed (`seen_ms.p99` was 1,440), which says little there. Three friends on real processes are in `audit/trials/patches.py`.

## Wrong guesses

- That an old program cannot read a checkpoint of later rules. A game's saved cell may look just the same, so the order at the checkpoint's end now decides.
- That eight more bytes an item are free. The largest avatar grew to 2,110 bytes, and a full cell no longer fitted a message. Raising the limit from 18 to 22 MiB failed two tests
  of `link`, for a reason that was not found. A cell that has taken an order lodges 4,400 avatars instead of 6,000.
- That a view is never stored. A player's last scene is, and an upgraded player whose cell did not answer got an error in its place. `Game::recall` converts it.

## Not done

The built-in catalog's numbers and the limits are frozen with rules 18, so a later release cannot yet fold the patches into it. In a small world a friend who is too old gives
up their replicas, and keeps only their copies of the world.
