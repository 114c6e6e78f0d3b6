# Bug 67: the swarm excused cells that the peers themselves had ruined

**Found by** the review at `ac880b5`.

**How it showed.** Recovery was waived in 12% of the small worlds and 20% of those with thaws, and the swarm had found none of bugs 16 to 20.

**The cause.** The waiver looked only at the roster at the end. A cell whose peers had given a vote to an empty disk, or shed the wrong voter, looked
just like one whose majority the faults had taken. And no seed drew what those bugs need.

**The fix.** `swarm/src/blows.rs` reads every group from the disks just before each fault that ends a process or changes a disk. An excuse now needs both
the state at the end and a fault that led to it, counted against the voters of that moment. [SCENARIOS.md](../docs/SCENARIOS.md#the-swarm) lists the four.
A goodbye that met no fault, with somebody staying, excuses nothing. The owner's wait is excused only for the very disk that was set back while
it voted among one or two, and two always-on peers must both vote.

The first thousand seeds of each range are as they were. Later ones also draw shared and chained invites, peers that are turned away, overlapping goodbyes, and friends
who lose their disks while they have no vote.

**What it found,** before those bugs were mended: 16 (seeds 1000001018 and 1000001090), 17 (1001, 1008, 1045), 18 (1000001064), and among the tests' own seeds
20 (2000000012) and a leaver who was shed before a dead voter (1000000063, 1000000160).

**The tests.** `a_cell_is_excused_only_if_the_faults_took_all_that_it_lacks`, `a_bare_majority_is_excused_only_if_a_fault_rebooted_one_of_it` and
`goodbyes_that_keep_their_votes_are_excused_only_if_they_met_a_fault`. Each has a guilty twin that ends in the same state.

**Still lenient.** A goodbye that the lab cuts short after its `grace` counts as a kill, and one within ten seconds of any fault anywhere is excused.
