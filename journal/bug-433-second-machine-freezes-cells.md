# A key that ran on two machines froze cells for good

**Found by** a tester (a model). Ada joined from a second machine and left her always-on peer running. A friend came and went, and cells stopped with everybody online.

**Cause.** The second machine has no replicas, and said so of the key's seats. Friends removed those, or gave them "back" to it. Two disks in one seat then superseded each other,
and one that is put in doubt as one of an unsettled pair can be confirmed by nobody.

**Fix.** A link says while its key may run on two machines: a new boot has spoken from another address, and the old one has not been silent for long. Meanwhile no member hears
that the key's seat is vacant, nor a disk in doubt that claims a confirmed seat (`host/recovery/twins.rs`). To the restart rule that is only a loss of messages.
A friend who has just started may hear the second machine first. So `20e9717d` also let one of two voters that a *doubted* disk supersedes go on as after a reboot, and not be contested.
At first that held only for an unsettled pair. One of 400 random runs then froze a pair that had logged a demotion.
**That part was taken out again,** with its two stories of a group, because it changes the restart rule and no model has checked it. The figures below were taken with it.

The first attempt counted on the second machine to repeat itself. An idle group never asks again, so members now greet the peer when the wait is over.
It also waited 20 s for a machine that had never taken the link back, which made a test of `two_machines` fail. Such a one now has 5 s.

**Cost.** A peer that comes back at a new address without its replicas, or with a copy of its folder, is heard up to 5 s later. After one of two machines that ran together is killed it is 20 s.
There is still one link to a key. A cell that needs one machine's vote may stall until the other quits.

**Tests.** `twins::` among the simulator's stories, which failed before.

**Left.** In 400 random runs in which machines came and went, four stalled until one of the two quit, and three stayed frozen. By the statuses of one of those, a machine was away while it voted
alone in some cells and as one of a pair in another. The other took that pair's seat back and was confirmed, which the first cannot tell from a later copy of its own disk.
`twins::nor_does_one_that_stood_in_…` shows such a freeze, and is expected to fail.

## A second attempt

One of the 400 runs froze this time, and one stalled. In the frozen one, the two machines had unseated each other in a pair that had logged the other voter's demotion. Each might have gone on alone, for all that the other knew.

**Fix.** A running voter of a pair that a doubted twin unseats stays contested, but goes on after a poll if no answer has a better log than it had then. The twin can have saved nothing without the other voter.
A pair that has just been three is left out. The model `restart::superseded` holds in four scenes, and loses an entry without that condition. The two stories of a group are back, and fail without the fix. A third shows the wait where the twin did go on.
The frozen run had flipped with other changes by then, so it shows nothing of this fix.

**Failed attempts,** at the stalls. Of 800 runs two stalled until one machine quit. With an unseated member silent for five seconds, the same two did. With a friend also deaf to doubted disks for its first five seconds, one did. Neither was kept.

**Still left.** The stalls, and the expected failure above. To hold a taken-back seat's entries against that cell only would also acquit a true backup, restored after its successor was wiped.

## A third attempt

The freeze needs a first machine that votes alone in one cell and as one of a pair in another. That lasts for seconds, while votes follow the population down.

| option | |
| --- | --- |
| The first machine learns that the later log was another folder's, and takes its verdict back | Evidence comes in four ways and any order, and is on disk at once. It changes the restart rule, and needs a model. |
| **Friends give no pair's seat back while a cell waits for that key alone** | Chosen. To the restart rule it is only a lost message. |

**Failed.** To withhold the seat only while that cell had no coordinator came too late, since a friend names the first machine for five seconds more. And a stale learner gave the seat in the friend's place, so the friend now withholds its confirmation too.

**Cost.** If the first machine is gone for good, its pairs now wait too. That world has a frozen cell anyway, and its way out is a successor.

**Test.** `twins::nor_does_one_that_stood_in_…`, on 19 seeds, was the expected failure.

**Left.** The stalls. And a friend cannot wait for a cell that it has never heard of, such as one that the first machine gave birth to in those seconds. One that restarts forgets whose confirmation it was withholding. The random runs were not repeated.

## That attempt went out again

It is `b3e8f014`. It ended the freeze on 19 seeds, and broke two cases that had been mended:

- `old_folders::so_it_does_in_a_world_that_has_shrunk`. An old disk returns and votes alone in five cells. Its friend then withholds its seats in the others, and saved nothing in 90 s.
- The swarm's scenario 1050003366. A wiped peer had voted alone in cells that are lost, and so never got its seat back in a pair that could have gone on.

Both pass without it, so **433 is open, with its expected failure as before.** The rule took every asker for a second machine. One that is the first machine, wiped or set back, needs the seat.

## A fourth attempt: sittings

| option | |
| --- | --- |
| Withhold the seat only while the asker does not itself run the cells that rest on its key | Not built. It mends the old disk above, and not the wiped one: that and a second machine send the same bytes. Any rule that withholds must fail one of them. |
| Friends store each folder's write counter, as direct evidence | Not built. It needs a write at each friend for each of ours. |
| Put the stand-in into the cell's log | Not built. A player's evidence has no log, and the verdict is on disk before any log has come. |
| **The first machine takes its verdict back** | Chosen. Nobody waits who did not before. |

**Design.** A folder that starts with no replica draws a number. When a replica is confirmed out of doubt in a seat that its group depends on, the folder signs how far that log was: a *sitting*. The cell's members keep it.
A disk that is found to be behind stores where its log had left off, and its other replicas are then in doubt only *at second hand*. Each poll asks for sittings. If another folder sat down at each such place, that doubt is cleared and a new poll begins.
So the evidence that counts is what there would be had the other folder never run. The objection of the second attempt is met: a true backup left off earlier than its wiped successor sat down. Only the key can sign a sitting, so a liar acquits nothing.

**The model** (`restart::verdict`) fails without each of five new guards. It found two holes in the first code:

1. The first machine comes back and plays on, and is then rolled back to its death. The stand-in's sitting still fits. So the first signs its own sitting too, and one that the disk does not know shows a later copy.
   We had first numbered them, but the old disk may sit down itself before it asks, and then has the same number.
2. A disk that its owner had vouched for signed none.

**Tests.** The expected failure now passes on its 19 seeds. New: `twins::nor_if_the_first_has_rebooted_…` and `but_a_disk_that_goes_back_…`.

**Cost.** A signature, a write and a message to each member, for each cell in which a doubted disk is confirmed.
And one piece of evidence: a later copy whose only trace is an entry that the other voter never knew to be committed is no longer found, if another folder then took that seat.

**Left.** The stalls while both run. The first machine's cells wait while no member is online that heard the sitting, and for good if it reached none: the second must die between its disk's sync and that message.

## Random runs, again

`twins::no_cell_stays_frozen_however_two_machines_come_and_go` has all four come and go, and then gives each machine a minute by itself. With sittings alone, 4 of 199 seeds still froze.

| what froze | seeds | fix |
| --- | --- | --- |
| The second machine had taken seats back and saved nothing. It unseated the first just as that started, while one voter was becoming two. The rule of the second attempt held only for a voter that had been running, and only until a restart | 10, 13, 173, 190 | It also holds for one that polls or has rebooted, and is stored. It always took a poll, so evidence against the disk still stops it. |
| The second was confirmed in the first's seat among three voters, and signed there | 13 | Any folder that was thought old signs a sitting. One explains a signature only if it came before the first entry signed. |

After that none of 399 seeds froze, and with the last condition none of over 500 fresh ones. No model was changed for these two: `restart::superseded` has the rule, and does not ask when the original started.

## The sittings went out again

They are `466f2255`. They lost saved actions, so **the freeze is open again,** with two expected failures.

A reader (a model) found two holes. In each, a disk that has been rolled back is cleared by the other folder's old sitting, and opens a lone cell without its saves.

| hole | what the model had assumed | without that |
| --- | --- | --- |
| A folder's own sitting is sent once, and may never arrive. | It arrives with the confirmation. | It loses an entry in 11 steps. |
| A sitting is never spent. | A stand-in always commits an entry. | It loses an entry in 10 steps. |

The simulator showed a shorter way, which needs no lost message. The first machine comes back while its friends are away, saves in a lone cell, and is rolled back. It has signed no sitting at all.
With seed 1 all six cells then ran from the old disk. That is `twins::nor_does_such_a_disk_open_a_cell_in_which_the_first_went_on_unseen`, which fails with sittings and passes without.

**The wrong guess.** A sitting proves that another folder ran. That no later copy ran *too* was concluded from silence.

| option | |
| --- | --- |
| Send one's own sittings again, and commit an entry after each | Not built. It narrows both windows. A member who has only the older sitting still clears the disk, and the shorter way stays. |
| Spend a sitting by an entry in the cell's log, and clear only once that is committed | Not built. It closes both holes, but not the shorter way, unless a lone voter always waits for its friends. |
| **Take no verdict back** | Chosen. A freeze is better than a loss. |

Sittings, grounds, doubt at second hand and their two messages are deleted, and `restart::verdict` is the model that it was before them.
What stays is the first row of the last table: a voter that a doubted twin has only unseated goes on after a poll, also across a restart. Any evidence against the disk ends that for good.

**Left.** The 42 seeds of the random runs still pass. The hundreds of others were not run again, and some will freeze.
Where no second machine has stood in, a rollback that no friend can show is found by nobody, as before.

## A model of what stayed

The wider rule for unseating had no model, so `restart::superseded` gave way to [`restart::twins`](bug-1010-two-machines-vote-alone.md), in which both machines reboot and supersede each other.
**The unseating loses nothing there.** The model found two holes in the older rule for reboots, and both are mended.

## No fifth attempt

We looked for a small mend of the freeze, and found [an argument](unavoidable.md#a-first-machine-after-a-stand-in) that it can only be traded for a loss. Nothing was tried for the stalls.

## A fifth attempt: serials

A tester (a model) showed the freeze on real peers, with two machines that never ran together, in 199 of 200 cells (1347). So it was tried after all, with [serials](serials.md).

A stand-in can go on only where the first machine had a fellow voter. Evidence from such a cell stops that cell at once, and is a stored *charge* against the rest until a poll has ended.
If anybody has shown another folder's serial by then, and nobody a later one of this folder, it is dropped. Evidence from a cell in which the disk voted alone counts at once, as before.

| the first machine | its lone cells |
| --- | --- |
| Has its mark | Open. The mark shows that the disk has not gone back, so nothing is concluded from silence, as it was with sittings. |
| Has rebooted | Are contested, and `vouch` now opens them. |

The second row is [the trade](unavoidable.md#a-first-machine-after-a-stand-in). To open there too takes out two lines of `verdict.rs`, and fails `twins::nor_does_such_a_disk_open_a_cell_in_which_the_first_went_on_unseen`. We kept the wait, which no longer lasts for good.

**Cost.** With no serial in the evidence, a marked replica that has opened is closed up to six seconds later than before.

**Tests.** `twins::nor_does_one_that_stood_in_…` passes on its 19 seeds, and `after_a_reboot_its_owners_word_opens_it` is new. `nor_if_the_first_has_rebooted_…` is still expected to fail. The stalls while both run are as they were.
