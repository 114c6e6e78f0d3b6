# Backups of any size

**The problem.** A backup held every cell's state in memory, twice over, wrote one file anew each time, and kept 256 KB on its way: 26 Mbit/s over 80 ms at best.
A successor read and copied every chunk before it opened. The brief's world has 200,000 cells and 400 GB.

## The backup

| question | taken | not taken, and why |
| --- | --- | --- |
| Chunks | A file each, in 256 folders, synced by eight threads. Deleting one frees its room. | Packs. They need an index of six million entries, and compaction, which needs room. |
| Images | In the dated file, before its manifest. They are checked in one pass from front to back. | As chunks: 200,000 more small files, and as many seeks before a founding. A kill now costs the images, which are under 1% of the bytes. |
| Resuming | A new cut, onto the chunks that are there. No state is kept. | The old cut's number. The backup would then be as old as its first start, and its images may be gone. |
| The order of cells | At random. | By number. A resumed backup would leave its line idle until it came to where it had stopped. |
| Chunks that are there | Read back and hashed each time. | Trusted by their length. A power cut or a bad sector would then be in every later backup. |
| Who paces | The peer, which sees its downlink queue. It takes an eighth off its window for a queue, and adds a sixteenth of what arrives. | The command, by delay. Hosts' uplinks differ too much for that to show its own line. Repair's window halves, and stops at 512 KB. |
| What stays in memory | A record of each image, and where each avatar is (`backup/census.rs`). | A `Survey` of only the cells near those that missed the cut. Every avatar that has left that set looks lost. |

`STREAM_WINDOW` was left alone. It bounds one host at 13 Mbit/s over 80 ms, and a backup asks dozens at once.

## The successor

A founder used to vote in every cell from the start. Among thousands of followers nobody would find those cells, since a lookup goes to the peers near a cell's key.
So a dormant cell is simply unborn, and its birth is an ordinary one, with the backup's keeper as its only founder. The parent's log already makes a birth happen once, and a short group already recruits.
Neither committing nor membership changes, so no model does. Letting the usual founders fetch the image would spare the keeper a seat, but needs them to verify it, and a new way to fail.

The manifest has what a founding used to find by reading every cell: each avatar's place, and those under way. So any cell is made from its own image.

**A cell that is lost for good** is taken from the last backup, without what could travel. That is the answer to [a stale set](successor-is-one-cut.md#a-stale-set) while the rest of the world runs.

## Measured

Real processes of the dev profile, in memory-backed folders, on a machine with a load of 40 to 60 on 32 cores. One peer hosts all cells, and its player plays. Each is one run.

| cells, and bytes | first backup | the next | the command's memory | `--check` | from `refound` until the player can act | that peer's memory |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000, 198 MB | 17 s | 4 s, 1 KB fetched | 24 MB | 0.4 s | 3.0 s | 30 MB |
| 20,000, 2 GB | 288 s | 130 s | 73 MB | 3.4 s | 3.4 s | 49 MB |

That is 2.7 KB a cell, and so about 560 MB at 200,000, which was not run. The backups waited for that one peer, which looks at every replica for each receipt: the command took 21 s of processor time.
With three followers, the larger successor gave birth to 26 cells a second.

In the simulator, 150 peers on the default lines, with cells of 500 KB and a backup's line of 100 Mbit/s. Each is one seed.

| world | `line_share` | `seen_ms.p99` |
| --- | --- | --- |
| 300 MB | 0.82 | 138 |
| 600 MB, killed for a second after 35 s | 0.77. The next backup fetched 0.08%, in 6 s. | 133 |

`backup-day.toml` at 400 peers and 40 Mbit/s met all its lines on one seed: `line_share` 0.76, `copied_share` 0.003, `seen_ms.p99` 113.
Live, with 40 peers, 203 MB, 40 Mbit/s and one kill, both backups were whole and the judge found nothing, but **`line_share` was 0.53**. The machine's load was 100, and `seen_ms.p99` 1,644.
In so small a world the backup's peer also copies a fifth of the cells over that line, to host them. Which of the two costs more was not found out.
In the swarm, 112 small worlds and 30 others with backups among their faults broke no promise.

The first two seconds of a run go in finding the root and opening the window.

## The drill

`driftmoor-lab drill` has replaced the runs by hand, and [PERFORMANCE.md](../docs/PERFORMANCE.md#backups) has its figures. All runs shared 32 cores with other work.

| run | load | what came of it |
| --- | --- | --- |
| 20,000 cells, 10.4 GB, 3 peers, no follower | 50 to 600 | The successor had all 184,145 chunks, and every avatar and item. Of 1,240 actions during the backups, 3 were not saved. Each peer had every chunk, so none crossed the network. |
| 2,000 cells, 48 peers, one follower | 30 to 90 | Every cell, avatar and item was there. The follower's copying then stalled, and the run was stopped before its check of the chunks. |
| 20,000 cells, 48 peers | 90 to 120 | Stopped after 20 minutes and 6.3 GB. It had slowed from 15 MB a second to 1, and groups were copying cells among themselves. |
| 2,000 cells, 3 peers | 600 | Stopped. It hardly moved. |

The command takes about 3.3 KB for each further cell, which would be 700 MB at 200,000. That was not run.
Ten of the seconds before a founder plays go in waiting for friends.

The second run's stall was [820](bug-820-an-idle-peer-kept-a-wrong-reading.md). A failing test that we took for a second sighting was [980](bug-980-spare-chunks-counted-twice.md).

`backup-day.toml` at 1,000 peers met all its lines on seed 82011: `line_share` 0.79, `copied_share` 0.003, `seen_ms.p99` 114. A seed takes about an hour of one core, and no second was finished.
Live, with 100 peers, 248 MB, 40 Mbit/s and one kill, `line_share` was 0.72 at a load of 50, with no change to the fetching. So the 0.53 above was most likely the machine's, or its small world's. **`seen_ms.p99` was 252,** and the lab said that its machine had not kept up.
A live run of 400 peers was stopped at a load of 600, with 67 MB saved after three minutes.

## At 400 peers

`backup-day-40` in `results/` is `backup-day.toml` with `downlink_mbit = 40` in both events. Every run met all its lines, and broke no promise.

| run | `line_share` | `copied_share` | `seen_ms.p99` |
| --- | --- | --- | --- |
| Live, seed 102011, ahead of the machine's other work. `link_late_ms` was 2.6 at p99, and 56 at most. | 0.77 | 0.003 | 142 |
| Simulated, seeds 102001, 102002 and 102003 | 0.74, 0.76, 0.75 | 0.003 | 113, 110, 113 |

The simulated ones ran the code of `b14ad935`, though their reports name `9b006db6`. Each took 23 minutes of one core.
Seed 102001 was begun at 1,000 peers, and at 400 on four threads, and both were stopped early for their slowness. Four threads got about one core of the busy machine. So 1,000 peers still rest on one seed.

**561's script** relays all 48 peers' packets through one process, which needs 0.7 of a core. All these runs were at a load of 70 to 120.

| who got the processor first | code | crossings a second | the backup |
| --- | --- | --- | --- |
| the relay, then the peers | `b14ad935`; `9b006db6` | 55; 54 | whole after 3.6 s; 4.2 s |
| both alike | the same two | 17; 17 | whole after 21 s; 14 s |
| neither | `b14ad935` | 0.2 | **It had not ended after 300 s.** In a second run there was too little play to begin it. |

In the last row all play had nearly stopped. The starved relay is the likely cause, since putting it first tripled the play. Those two runs were not traced, and the older code was not run so.

## Why a second backup is no quicker

A backup costs each cell a wake-up, two entries, a checkpoint and signatures, whether it has changed or not. In the drill three peers do that for all cells, and loopback makes the chunks nearly free.
With 10,000 cells of 20 KB the first backup took 66 s, and the next 104 s, on a busy machine. The command used 3% of a core, and its peer 60%, over half of that in driving replicas and looking through them. Another 20% went to `copies/`.

15% of the peer's time was in `Host::touch_where`. `on_routed` calls that for each route learned, and drives every coordinator that is awake. `b14ad935` left the idle ones alone.
No gain was shown: run side by side, the old and the new finished one first backup of four in 230 s (the new, in 187 s), and took about the same processor time.
It also made a returning peer (1040) get 145 seats back instead of 161, which failed a story. So it was taken out again.
What would help is a cut that costs an unchanged, sleeping cell no entry. That needs its model checked first.

## Wrong guesses

- That a question may wait for its turn in the peer for as long as it takes. The client gives up after 13 s, which only the live lab showed: each backup ended at its first slow chunk. The peer now says "ask again" after 4 s.
- That a backup's chunks go last because they are the least urgent. A crowded cell's chunks were sent as views are, whoever asked. Finding that out also cost a look at every replica: 38% of a peer with 20,000.
- That a successor's founder is the only one who writes to its backup's folder. A tester (a model) had the old world make one more backup there, which deleted the cut and 119 of 120 cells with it (bug 958). A founding now pins its backup.
- That a successor's owner would choose a new folder. Its daily backups were refused as another world's, and only the log said so (bug 955).

## What is left

- Only followers who still have their old folders [spare the founder's uplink](old-chunks.md).
- A cell that freezes after the cut has reached it, and has taken an arrival since, makes the backup take a second cut. If that meets another such cell, the backup is partial.
- A backup of a successor has all its dormant cells born.
