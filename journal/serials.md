# A folder's serial

**Problem.** A lone voter that has rebooted opens unless somebody shows its disk to be old. The evidence was a list of cells, gathered by a timed poll and counted by key. Testers (models) found five ways in which a friend who was there did not count:
he had restarted, had seen too many islands, shared his key with a page, had no UDP, or was a page. And the list could not tell a later state of this folder from another folder of the same key (433).

## Options

| | |
| --- | --- |
| Mend the poll five times | Each record of what was seen has a bound, the question grows with the world, and evidence that comes late cannot be judged, since the logs have moved on. |
| A signed counter, with the list of earlier runs | [Weighed before](outdated-folders.md). The list must travel with each serial, or a restore that was since confirmed counts for ever. It grows with each reboot. |
| **A counter that leaps to the date, with a keyed code** | Chosen. A restored folder that goes on is at once past all that it has lost, so there is no list. Only the folder's own key ever checks a serial, so a keyed hash does in place of a signature. |

## The rules

- The serial rises in the batch that logs an entry, and only in a group of one or two. Larger groups' voters know all that was saved, so large worlds pay nothing.
- It is told to the cell's members and watchers once a second write has followed, which is when a lone voter says `saved`. It goes ahead of those events. A crowd is told once a second.
- A witness writes it with its next write, or within a second. A page has it before its own action is answered.
- It is shown in each answer to a poll, at the first message from that key, when that key restarts or comes back, and in answer to a serial that began below it.
- It contests the disk and makes its witness an objector, as other evidence does. It could outdate the disk, but then a clock that had been far ahead could lock a sound folder for good.

`models::restart::serials` has a rollback, power cuts, a damaged last write, a stand-in, a pair that becomes one, and the newest disk put back. It fails without each of six guards:

| guard | without it |
| --- | --- |
| Folders have ids. | A stand-in locks the first machine. |
| The serial leaps to the date. | A restore that the other voter confirmed is held against the folder later. |
| It stands still during a run's first poll. | A pair's commit and a crash put it past evidence that was never heard. |
| It is told only after a second write. | A damaged last write contests a sound disk. |
| A witness keeps a serial that the teller began below. | An old disk that has opened overwrites the evidence against it. |
| A folder that is shown to be old takes a new id. | Its later serials lock the newest disk, when that is put back. |

The model has one witness and no evidence by cell. So it does not check the charge of [433](bug-433-second-machine-freezes-cells.md#a-fifth-attempt-serials), which only stories do.

## What was not deleted

We meant to delete the evidence by cell. It stays, for three reasons. Folders of earlier releases have lost play that no serial covers. It says which replica must fetch from whom. And whoever has an entry only through a third peer was told no serial.
Folders of earlier releases all have the id 0 and begin at serial 0, so a snapshot from before the update is caught by any later serial.

## Cost

- In a group of one or two: about 40 bytes more in each write, and one message of about 35 bytes for each member and watcher with each entry, in the datagram that it gets anyway. No signature, and no sync at the voter.
- A witness that hosts nothing syncs once a second while it plays there.
- A rebooted door that votes alone opens after nine seconds, where it opened at once if it remembered nobody.
- A rollback that loses only ticks or an election is now caught too.

## What is left

An old disk that opened with nobody in reach, and has restarted since, is past the evidence. A player who comes then raises `forked`, as before.
A restore that nothing noticed, on a machine whose clock is behind the lost branch, can be contested later though others confirmed it. Its owner then expels the witness, and vouches.
