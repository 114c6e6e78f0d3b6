# Memory

**The problem.** `evening` at 40,000 simulated peers must fit in 64 GB. It took 88, and grew all through the run. We aimed for 45,
which is 1.1 MB a peer.

**How we looked.** A throwaway wrapper around the allocator kept the stack of one allocation in every 60 KB, and listed those still
alive at chosen moments. It also walked the allocator's pages, to tell live bytes from holes. A line of that profile is good to a tenth
or so. All figures are KB a peer, in `evening`, with the simulator's and the judge's share included.

## What it was

At 200 peers after 950 s, when the actions are about to end, 1,662 KB were alive:

| | KB | |
| --- | --- | --- |
| Checkpoints | about 350 | Each was held twice, in the replica and on the disk, and named its chunks four times in all. |
| Loaded states | about 250 | Nine copies of every cell with a player in it, each far larger than its checkpoint. |
| `raft` nodes | about 220 | Five kilobytes each, and 45 to a peer, nearly all idle. |
| Log entries | about 150 | 30 bytes of data cost 150, in memory and on disk together. |
| Tables of chunks | about 140 | Hash tables, half empty. |
| Queues | about 80 | Still the size that the elections after the start had made them. |

**Nothing leaked. What grew was the world.** A seeded cell is bare. Players fill its chat, its buildings and the open page of its logbook,
and we held each such byte some twenty times. Our suspects had been routes, `Seen`, departed peers and the judge. Routes were not among the seventy
largest sites, `Seen` was 17 KB, a departed peer's disk was already dropped, and the judge was about 50.

## What we did

| alive, at 200 peers | after 1 s | 300 s | 950 s | resident at 950 s |
| --- | --- | --- | --- | --- |
| Before (25023e3) | 874 | 1,357 | 1,662 | 2,106 |
| An idle follower parks its `raft` node; a checkpoint or an entry is a slice of its record (576bd79) | 683 | 1,066 | 1,298 | 1,732 |
| Followers of a quiet cell only skim its log; chunks in a sorted list; queues shrink (496a223) | 573 | 804 | 968 | 1,410 |
| Pages are named once in a checkpoint; parking need not wait for a commit (da9e3f9) | 533 | 765 | 926 | 1,353 |

- **Parking** (`group/src/node.rs`) is a restart from a proven disk, without the disk. It changed the digest, which alarmed us. A rebuilt
  node only lists its members in another order: with each batch of messages sorted, 60 peers gave the same digest with parking and without.
- **Skimming** (`peer/src/cell/skim.rs`) makes a new coordinator replay up to a checkpoint's worth of log, and a follower check signatures later than the
  coordinator did. Writing it showed that a cell's clock leapt whenever it woke: see `bugs.md`.

At 400 peers, for the whole of `evening`:

| | `seen_ms` p50, p99 | `failover_ms` p50, max | `repair_s` p99 |
| --- | --- | --- | --- |
| Before | 130, 182 | 1,272, 1,547 | 18.6 |
| With parking and skimming | 130, 178 | 1,244, 1,531 | 18.6 |
| With all of it, and others' changes up to df116de | 129, 180 | 1,364, 1,658 | 18.5 |

## The holes, which we did not close

At 1,000 peers some 250 KB a peer are free blocks in pages that are partly used. The largest part comes from the start: every player looks up its cells at once, a
peer has three times its usual links and connections, and the few that survive hold on to the pages of all.

We tried keeping both side by side in tables that close up (88599e0, removed in f4e6d39). The 114 KB of holes in that size went, and came back among the
tables' own sizes. After 100 s, 958 KB were resident, against 941 without. Four threads in place of one made it 1,068.

| resident | 60 s | 100 s | 300 s | 500 s | 950 s |
| --- | --- | --- | --- | --- | --- |
| 3,000 peers, before | 1,472 | | | | |
| 3,000 peers, at 496a223 | 1,019 | | | | |
| 1,000 peers, at da9e3f9 | 955 | 948 | 1,058 | 1,124 | 1,247 |

From these we expect **50 to 60 GB** at 40,000, so the aim of 45 is probably missed.

**Measured: 63.3 GB** (59.0 GiB), and later 63.7, at the peak of a whole `evening`, and 53 GB after 136 s. The estimate was too low again, and the limit of 64
is met with nothing to spare: a longer run would pass it.

## What still grows

- **A cell's contents,** up to their caps. The largest is the open page, which is sealed at 64 KB. If all of a peer's 45 cells were
  written in for days, their pages would average 1.4 MB. So memory is bounded but not flat, and between 300 s and 950 s it rose by 160 KB. Only
  reading a sleeping cell's checkpoint back from the disk would end that, and the store has no way to read one record.
- **A cell's record of transfers taken** has a few bytes for every cell that an avatar has ever come from. The size of the world bounds it.
- **Absent avatars, and their homes' records of them, have no bound.** Homes are spread evenly, at under 40 bytes an avatar. Absent avatars are not.

The design for those, **not built**: an entry moves the avatars that have been absent longest, with their passports, into one of 256 buckets by key. A bucket is a
chunk, sealed by every replica as a page is. The state keeps its name and eight bytes of each key in it. A login that matches makes the coordinator read the chunk and propose
it whole. Applying that checks the hash, takes the avatar out and seals the rest anew, so that a stale or repeated proposal changes nothing. The hard part is elsewhere: the audit and
the ledger must read buckets, a replica must keep every bucket that its log still names, and a login comes to depend on a chunk that a disk may have lost.

## Later: 86 GiB, and parking undone

`peak` at 40,000 had come to need 86 GiB. The same kind of profile, at 1,000 peers after 50 s, found 1,540 KB a peer alive and 2,350 resident.

| | KB |
| --- | --- |
| Links (744 bytes), sessions (944) and their model of QUIC (640), some 200 of each | 450 |
| `raft` nodes, with their copies of the log | 220 |
| Checkpoints and certificates | 100 |

Nearly all of those nodes were of **parked** replicas. Taking a replica's pulse, just after parking it, asked for its last index, and that made a node again. A parked replica now answers that itself.
For 45 s of 1,000 peers the peak went from 2,211 to 2,049 MB, with the same digest. That is 7%, so we expect 80 GiB at 40,000, and have not run it.
The rest is not mended: the links and sessions, and the third of all memory that is holes and rounding.
