# 561. A backup never caught up with the travellers

**Seen.** Among 48 peers with 31 crossings a second, `backup` ran for over two minutes and then said that 21 sound cells had not answered. Its successor lacked 108 of 574 items.

**Cause.** It fetched each cell, and then again every cell that another showed to be behind, for up to 200 rounds. A round is the last only if nobody crosses during it.

**Fix.** Cuts, after Lai and Yang's snapshots: a number rides on every export, and a cell takes its image before it counts a later one (`cell/cuts.rs`). `peer/src/cuts.rs` collects one.

## The model

`models/src/cuts.rs`: four cells, one of them born late, one avatar and its home. Every export can be repeated for ever with any number that its cell has had since.
It has 219,371 states with three crossings, 235,681 with two backups at once, and 166,818 with a frozen cell's copy from any time. It fails without each of nine guards.
A cell is one log there, so a crash or a thaw is only the question whether the number is in that log.

The first model had the root for the avatar's home, and `Moved` seemed to need no number. But the root is always cut first. With a home of its own, all four exports need one.
An unnumbered `Noted` erases a trail before the cut, and that trail may be all that names a newborn cell.

## Choices

| question | taken | not taken, and why |
| --- | --- | --- |
| Where an image is kept | In chunks that the replicated state lists. Restarts, repairs, thaws and the disk limit needed no code. | By each voter beside its replica: new records, and a recruit would lack them, so a long backup under churn would keep beginning again. |
| A cell that is born during a cut | It begins at zero, and the collector follows whatever the images name. | The birth carries the number. All founders must make the same first checkpoint, so the parent would have to keep it for each child. |
| Who chooses the number | The backup, from a fresh read of the root's. It tells the root first. | The root counts: more code there, and no backup at all while it is frozen. |
| Whether a cell checks a number with the root | No: see below. | A certificate of the root's costs every cell a search for the root's signers, and a follower that waited for one would stop play whenever the root does. |
| When an image goes | When four later ones exist, or with the first entry after 20 hours. | When it is collected. That is one more entry for each cell, two backups may share an image, and an idle cell's could not be used again. |
| An idle cell | Its last image serves for the next number too, so no chunk is written or fetched. It still costs two entries and a checkpoint. | Nothing at all: it must hold the number durably before its next export. |
| Whose word an image rests on | A majority signs its pieces' hashes, by the same messages as for an export. | Asking each voter: five handshakes for each cell. |

## Numbers that somebody has made up

Any member can tell a cell a number. The cell's image for the next honest backup would then be from before that began.

- A backup's number is random within 65,536 of the root's. An image that just this number has brought is fresh, with no clock.
- For any other, the voters also sign the cell's time, and the image must be younger than the backup. Otherwise it begins again above the highest number seen.
- A number above the date in milliseconds is refused, so they cannot be used up. A limit on each step was tried on paper, and fails: a liar takes many steps, and a newborn must then take as many.

A member who keeps doing so can make backups fail, and say so. So can one who takes five cuts during each backup.

## Measured

| | crossings a second | the backup took | lost or doubled |
| --- | --- | --- | --- |
| 48 processes, 20 to 40 ms apart, 100 cells | 52 | 4.2 s | nothing, of 771 items, 48 avatars and 1,605 writings |
| 200 simulated peers and cells | 387 | 6.1 s | nothing, of 725 items and 200 avatars |

Four more runs of the processes shared 32 cores with builds, at a load of 60 to 130, where players managed 6 to 18 crossings a second. No successor lacked anything.
Three backups exited 0, after 11, 12 and 23 s. **One exited 1 after 58 s, and named the root as silent,** though the root answered an audit afterwards.
A cell that has a coordinator gets two questions of 12 s each. Whether the root was only starved for that long, or a step of the image's signing or fetching stuck, was not found out.

With every coordinator altered to take a cut each two seconds, 16 swarm seeds from 9100 broke no promise. With imports' numbers ignored, `so_have_three_backups_at_once_while_cells_are_born` fails.

A crossing's four exports each grow by one byte before the first backup, and by three or four after it. An action has nothing more.

## What went wrong

A stopped peer's backup folds a log up to its last erasure into a checkpoint. That replay took the log's images again, and listed them, so the erased text came back in a chunk.
`a_backup_has_nothing_that_was_erased_and_all_else` caught it.

## What is left

A cell that is only slow can fail a backup, as above. It should be asked again for as long as it has a coordinator and other cells are still being collected.

A frozen cell's log rests on one host's word, and so does the list of elections that comes with an image. The latter can make a later backup refuse to replace this one, and changes no contents.
