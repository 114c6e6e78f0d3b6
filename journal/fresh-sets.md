# Fresh sets for a successor

**The problem.** From a stale set that fits, [one cut](successor-is-one-cut.md#a-stale-set) keeps 0 to 11% of later play, and [no search can do better](unavoidable.md#play-that-rests-on-a-lost-stretch).
Only worlds of under 40 peers kept a set by themselves, and under heavy travel nothing bounded its age. A larger world went back to its last backup, or had nearly every cell emptied (K7).

## What was built

| change | what it gains by itself |
| --- | --- |
| `refound` uses the images that hosts keep of the last four cuts (`backup/images.rs`). They were on every disk, and only `backup` read them. | See below. It costs no byte on the network or the disk. |
| Where there is no cut and no vector clock, it goes back to the images of one number. | A cell that is in no folder empties no other, in 50 histories of 50. Without images over 100 of their 250 other cells were emptied. |
| In a world of 40 or more, the founder's peer and the root's coordinator take a cut into `copies/` (`node/src/backup/fresh_set.rs`). | There are images at all, at most five minutes old up to 300 cells, and 33 minutes at 2,000. A cell that loses all its hosts is in two more folders. |
| A small world's peer does the same once a cell has been held back at one place for two minutes. | A bound on the age of its set. No run has been seen to need it. |
| `refound` asks the cells that still run for their copies, and not only the friends in reach. | Cells that no friend in reach hosts, and [a guard against false copies](bug-k63-false-copies.md). |

`images::folders_whose_logs_have_no_cut…` has 50 histories of six cells without vector clocks. A backup is 1,520 steps old, and the last cut 320. Half of the cells' folders end 20 steps after that cut.
Of the 18,418 events since the backup, a successor keeps **4% without the images, and 81% with them**. Each is a cut by the judge of `survival`, so nothing older is lost.

## Choices

| question | taken | not taken, and why |
| --- | --- | --- |
| Who cuts | Two peers, which collect the images. | The root alone announces a number, which spreads with the travellers. A cell that hears late takes its image late, which is sound, but nobody has a copy of a cell that loses all its hosts. |
| A new number each time | No. One that is younger than half of the pause is used again. | Each keeper's own. Four cuts push out a running backup's images, and forty friends would take forty. |
| How often | A second for each cell, and at most every five minutes. | Every minute. A backup must fetch a busy cell within four pauses, or begin again with the chunks that it has. |
| Over 2,000 cells | Nothing. Such a world is founded on a dated backup alone. | The keeper holds all images in memory, and `refound` compares all copies. |
| The chunks | Not kept. They come from the hosts, and are reported if none has them. | 4 GB in a founder's folder that nobody has asked for. |

## Wrong guesses

- That K7 needed a better clock. It needed a cut, and groups already kept four.
