# 277. A group of four stays frozen after two disks are emptied, and the swarm has no excuse for it

**Found by** the swarm, at seed 1002001800. The freeze is right, and the excuse was too narrow. The peer is unchanged.

**How it showed.** "cell 0 has only 4 voters that run with its data". Everybody runs, and the cell has no coordinator.

**What happened.** Two of four voters lose their disks at one instant, which leaves no majority. One then gets an old disk, which is known to be a copy.
The other takes its seat back from a learner who remembers a time when those two were the only voters, and so is outdated. Neither is a witness, and each needs three.

**Why two sound voters of four may not confirm them.** Two of four meet every majority of those four, but not every majority of the voters before.
Say that A to E shed D. C, D and E may go on to commit under the old roster, while A and B know only the new one. If C and E then lose their disks, only D has that entry,
and A and B see just what the two see here. `restarts::in_an_even_configuration_half_of_the_voters_are_too_few_to_vouch` plays that with one old disk, and the model check fails without
`Guard::FullMajority`. A record that the four have committed an entry by themselves could tell the cases apart. That would be a new part of the restart rule, for a loss that no promise covers, so it was not tried.

**The way on.** The owner of the old disk gives `driftmoor vouch --accept-loss`. In this seed all three cells then run again, and the judge finds nothing lost.

**Cause of the report.** The swarm took a seat for lost only if its replica was *outdated*. The old disk is only known to be a *copy*, so three of four seemed intact.

**Fix** (`lacks_witnesses` in the swarm's `waiver.rs`). Among three or more voters a known copy counts as lost too. The excuse needs a fault that left no majority of the voters as they were when it struck,
and too few witnesses at the end. A seat that was confirmed again after a fault does not count as lost to it.

**Tests.** The scenario is in `tests/failed/`. `waiver::tests` has two old disks of four, and four near cases that are not excused: a fault set back only one; the first had been made good; they were two of five when they were struck;
one is not known to be a copy.

**Cost.** None.
