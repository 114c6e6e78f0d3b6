# Upgrading a world while it runs: a design

**Only a part is built:** stored data opens, and a cell switches its rules by an entry, with no order ([stored-worlds.md](stored-worlds.md)). Nothing else here is built or measured.

## What has a version

| | who must agree | so it changes |
| --- | --- | --- |
| Messages | The two ends of a link | In the handshake |
| The folder's files, and backups | One peer, with its past | At a start |
| The game's rules, **and the platform's own `Command` and `State`** | Every replica of a cell, at every index | By an entry in that cell's log |

The last row is easy to get wrong. Entries are hash-chained and states are digested, so neither can be translated at a link or rewritten by a migration.
So one number, the cell's *rules version*, names both the game's rules and the platform's state machine. A build carries every version that has been released.

## Switching a cell

An *upgrade order* names the world, a rules id and its predecessor. The founder signs it, or a key that the founder has signed for. Peers pass orders on
to their partners. With no key there is no order, and the world runs on. A world that is founded from a backup has a new founder.

The coordinator proposes `Upgrade(order)` as an entry of its own. Like any command it is judged when it is applied: it counts if the signature holds and the
predecessor is the cell's version. The cell is advanced to that tick by the old rules, saved, converted, and loaded by the new. The version is the first field
of the checkpoint, so a replay begins under the rules that wrote it and changes where the log does. A cell that slept through two upgrades gets two entries.

**When.** Partners tell each other the latest version that they can run. With a tenth of all peers never upgrading:

| wait for | groups of nine that must first replace somebody | spare voters just after |
| --- | --- | --- |
| All nine | 61% | 4 |
| **Seven** | **5%** | **2** |
| Five | 0.1% | 0 |

So: seven of nine, and in general a majority and half of the rest. Below that, laggards are replaced first, one at a time, as suspects are. In a small world, where
nobody can replace them, they lose their votes as the absent do. Once an order is known, no laggard is recruited.

A laggard that meets the entry stops applying, keeps its log, and says that it is too old. It must not take the entry for one that fails its check, and
it raises no alarm of divergence. Its acknowledgments stay true, since they are only about its disk. It never campaigns.

## Traps in today's code

- **An action in flight.** `Proposal::of` calls an entry malformed if the game cannot read an action in it, and every replica then halts. An action of the old rules
  may well be proposed behind the switch. So an action carries its version, which a signature covers too, and is refused if that is not the cell's. A retry of one that was
  saved is answered from the record before that check.
- **`Skim` and `Peer` hold one `Game`.** A follower that skims must apply its log when it sees the entry.
- **A birth.** Each founder of a cell creates its state by its own build's rules. `Beget` must name the version, which is the parent's.
- **A crossing.** An avatar carries its version, and is converted on arrival, but only upward. So `Reserve` carries the source's orders, and a destination that is behind
  switches first or refuses, while the source can still abort. `Depart` names the version that was reserved, and aborts if the source has switched since.
  A cell never goes back, so a departed avatar can always land.
- **Watchers.** The switch ends each feed, and watchers take a new view. Between a player's own upgrade and the order, they play by the old rules, so a build also carries
  the page and the JSON of the version before its own, and the page reloads at a switch.

## Messages

The handshake's protocol name now holds the wire version and the rules. It should list this wire version and the one before, and no rules. postcard does not describe itself, so
a release keeps a frozen copy of each message type that it changed, and converts at the link. The records in `formats/` say which those are.

A refused handshake does not say who is behind. So one more protocol name, which never changes, answers only with the version and the orders. A player who is too old is shown that,
and loses nothing, since the avatar is in the world.

## Folders

1. Replace `profile` with one that has the new version and says "migrating". Older builds now refuse the folder.
2. Write the new log as a draft, and rename it over the old, as a compaction does. Entries and checkpoints are copied as bytes.
3. Replace `profile` again.

Each file names its own version, so after a power cut the next start repeats whichever step is missing. The log keeps its stamp and its anchor, so the rollback
guard takes a migration for an ordinary start. Backups are converted as they are read, and never rewritten. Each release leaves a folder and a backup in the tests.

## What the first release must already have

A build cannot be taught afterwards, so these come before any release: the version in the checkpoint, in `Beget`, in actions and in avatars; the `Upgrade` entry and
a laggard's way of stopping at it; the protocol name that never changes; and orders that are passed on by builds that cannot obey them.

## How to test it

`examples/marbles` is small enough to have three versions. In the simulator a peer's build is then a list of games, an upgrade is a restart with a longer list, and the
swarm can draw both that and the orders. The judge replays each cell under the versions in its log. The test of two real builds needs a released one to start from.
