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

`backup-day.toml` at 400 peers and 40 Mbit/s met all its lines on one seed: `line_share` 0.76, `copied_share` 0.003, `seen_ms.p99` 113. It has not been run at 1,000.
Live, with 40 peers, 203 MB, 40 Mbit/s and one kill, both backups were whole and the judge found nothing, but **`line_share` was 0.53**. The machine's load was 100, and `seen_ms.p99` 1,644.
In so small a world the backup's peer also copies a fifth of the cells over that line, to host them. Which of the two costs more was not found out.
In the swarm, 112 small worlds and 30 others with backups among their faults broke no promise.

The first two seconds of a run go in finding the root and opening the window.

## Wrong guesses

- That a question may wait for its turn in the peer for as long as it takes. The client gives up after 13 s, which only the live lab showed: each backup ended at its first slow chunk. The peer now says "ask again" after 4 s.
- That a backup's chunks go last because they are the least urgent. A crowded cell's chunks were sent as views are, whoever asked. Finding that out also cost a look at every replica: 38% of a peer with 20,000.

## What is left

- A successor's recruits take every chunk through the founder, though many have it in the old world's folder. 400 GB take 89 hours through a home's uplink, and players wait only for the cell that they enter.
- A cell that freezes after the cut has reached it, and has taken an arrival since, makes the backup take a second cut. If that meets another such cell, the backup is partial.
- A backup of a successor has all its dormant cells born.
