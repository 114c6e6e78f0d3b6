# 280. The simulator's audit calls a finished transfer stuck

**Found by** the swarm, at seeds 1002200184 and 2400297.

**How it showed.** `stuck_transfer`: a source still has an avatar on its way, which the destination holds. No player is held up.

**Cause.** The audit read the voters' disks only as far as they said that the log is committed. A replica notes a commit with its next write, since that alone is not worth an fsync.
In a quiet cell the next write is the checkpoint as it falls asleep, five seconds after its last work.

- In 1002200184 the cell has one voter, and never sleeps: it goes on trying to deliver another player's avatar to a cell whose majority the faults have taken.
- In 2400297 a newcomer got in six seconds before the audit, so the cell had yet to fall asleep. That it was so late is another failure, [286](bug-286-slow-way-in-by-the-dht.md), which this report hid.

**The peer is not at fault.** No promise rests on that note. The entry is on a majority's disks, so the next coordinator commits it again. A running peer's backup and its `copies/` are made from what it knows in memory.
`new --from` applies the end of a folder's log too, and takes a transfer that the destination has for ended, whatever the source says.

**Fix** (`sim/src/world/audit.rs`). The best log counts whole once a majority of the voters hold it. If fewer do, the audit reads as before.

**Tests.** The first scenario is in the swarm's `tests/failed/`. Two stories of `transfers::` stop a crossing while no disk has noted its end. With that end in every log the audit finds nothing, and with it in a minority
it still reports `stuck_transfer`. A new world from those folders loses nothing in either case.

**Cost.** None to the peer.
