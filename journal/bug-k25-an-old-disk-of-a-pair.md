# K25. A cell was left with two voters

**Found by** the swarm, with seed 1070005954.

**How it showed.** "Cell 1 has only 2 voters that run with its data", though a third peer ran. The cell was frozen.

**Cause.** One of two voters said goodbye, and both logged its demotion. The other crashed 224 ms into that goodbye, and came back on an old disk that was known to be a copy. It took the first's log, demotion and all.
For all that either can tell, its lost disk committed that and went on alone. So it waits, as it must.

The fault was the swarm's. [SCENARIOS.md](../docs/SCENARIOS.md) excuses just this, but the code did so only for a disk that is contested or outdated, and not for one that is only known to be a copy.

**Fix.** The excuse covers both. It still needs a fault that set this disk back, and the demotion in both logs. No peer behaves differently.

**Test.** `waiver::tests::an_old_disk_of_a_pair_is_excused_if_the_other_had_agreed_to_leave_it_alone`, which also refuses the excuse where no fault took the disk.
