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
