# K27. A promiser beside a change of voters waits for its custodian

**Found by** [the work on renouncing](bug-21-waiting-for-a-custodian.md). **Not mended.**

**One that has missed a change.** We had it take the log of a voter that has applied the change, and then renounce before half of the new voters. The thaw's model refuted that, with five voters who become four and one old disk.
The promise that the custodian holds still shows the five. It thaws by that promise, the removed voter's, that of a voter who has only logged the change, and that of a copy of one witness's disk.
No promise shows the four, so no quorum of them is demanded, and the promiser then breaks free beside a successor. The step was not kept, since the search takes over a minute.

**One that has a change under way.** The model already fails without its guard `Steady`: with an old disk that change may be in force.

In both, the promise counts in an odd group, where [the wait cannot be avoided](unavoidable.md#with-thaws-a-majority-that-needs-a-promiser-waits) by renouncing before half.

**Tests.** The two `custodians::so_it_does_if_that_one_has_…` are still expected to fail.
