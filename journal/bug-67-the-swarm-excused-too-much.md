# Bug 67: the swarm excused cells that the peers themselves had ruined

**Found by** the review at `ac880b5`.

**How it showed.** Recovery was waived in 12% of the small worlds and 20% of those with thaws, and the swarm had found none of bugs 16 to 20.

**The cause.** The waiver looked only at the roster at the end. A cell whose peers had given a vote to an empty disk, or shed the wrong voter, looked
just like one whose majority the faults had taken. And no seed drew what those bugs need.

**The fix.** `swarm/src/blows.rs` reads every group from the disks just before each fault that ends a process or changes a disk. An excuse now needs both
the state at the end and a fault that led to it, counted against the voters of that moment. [SCENARIOS.md](../docs/TESTING.md#the-swarm) lists the four.
A goodbye that met no fault, with somebody staying, excuses nothing. The owner's wait is excused only for the very disk that was set back while
it voted among one or two, and two always-on peers must both vote.

The first thousand seeds of each range are as they were. Later ones also draw shared and chained invites, peers that are turned away, overlapping goodbyes, and friends
who lose their disks while they have no vote.

**What it found,** before those bugs were mended: 16 (seeds 1000001018 and 1000001090), 17 (1001, 1008, 1045), 18 (1000001064), and among the tests' own seeds
20 (2000000012) and a leaver who was shed before a dead voter (1000000063, 1000000160).

**The tests.** `a_cell_is_excused_only_if_the_faults_took_all_that_it_lacks`, `a_bare_majority_is_excused_only_if_a_fault_rebooted_one_of_it` and
`goodbyes_that_keep_their_votes_are_excused_only_if_they_met_a_fault`. Each has a guilty twin that ends in the same state.

**Still lenient.** A goodbye that the lab cuts short after its `grace` counts as a kill, and one within ten seconds of any fault anywhere is excused.

## Fresh seeds, with all the fixes together

4,000 small worlds from seed 1000100000, on `4fe0b2e` with bugs 88 and 89 mended, gave 17 failures. Over 200 large ones from 300001 gave one more, before the run was stopped.

| seeds (small ones less 1000100000) | what it was |
| --- | --- |
| 375, 3725, 296, 359, 1421, and large 300203 | Bugs [94](bug-94-last-write-of-a-lone-voter.md), [95](bug-95-handover-before-an-undo.md), [96](bug-96-false-outdated.md), [97](bug-97-old-disk-and-rebooted-successors.md), [98](bug-98-removed-learner-follows-a-stranger.md) and [105](bug-105-a-vote-that-flaps.md). Seed 2215 passes since, and was not traced. |
| 2810 | A peer whose clock had run slow refused every seat for good, as if its uplink were full. It passes since bug 64 was mended. |
| 359, 1107, 1342 | A false `lost_ack`. Without a coordinator no disk said that the last entry was committed, and the audit stopped short of it. It now reads the best log whole. |
| 613, 1259, 1381, 1610 | Faults had taken a majority's disks, but seats that were filled again counted as votes, so the cell was not excused. |
| 1455, 2377 | The lab restarted an emptied peer with no invite. It now gets one, and must recover. |

**Three still fail, and the lab is at fault.** In 1107 the judge takes refilled seats for a majority, and so expects a transfer to end. In 1948 a disk went back in time 57 ms before three voters became two, which is a wait
that SCENARIOS.md allows and the waiver misses. In 2670 no peer that is inside is open, so newcomers can call nobody.

**Excused** were 449 of the 4,000 (11.2%), some for two reasons: in 4.7% the faults took a majority for good, in 3.2% they left a bare majority and rebooted one of it, and in 4.0% a disk went back in time with no voter to confirm it.

**After those fixes,** at `7e032d7`, 398 of 400 small worlds from seed 1000200000 passed, and 53 (13%) had an excused cell. Seed 1000200283 is like 1948. In 1000200352 a newcomer who had waited 12 s had no advice in its status 0.3 s before
its cell resumed, which was not traced. At `8e5295b` the tests' own seeds had an excused cell in 2.3% of the 300 large worlds, and in 20% of the 60 with thaws: a lost majority in 15%, and a rebooted bare one in 8%.

**The issue's 5,000, 5,000 and 1,000 were not reached,** for want of processor time, and no fresh seed with thaws was run.

**The kept seeds.** 2020270384 recovers. In 2020270320 three cells are still excused, and rightly. Thirteen of its 24 peers scatter, each to come back once for 32 s, while other voters reboot every ten seconds. In the two cells that we traced, a majority is
together three times, for two seconds at most. The last time it sheds two or three absent voters, and is then taken for good. Only a thaw could save them. 20271200 has one excused cell and 2020270668 three, which were not traced.
The guest of 2020270668 has an invite whose four open peers all leave for good, and whose maker is hidden, with no go-between. It is now given another. Small seed 1000001047 recovers, and 1000001188 is excused: two of its voters' disks are emptied at once.

## The second batch

On `4f5c02c`, 2,000 fresh small worlds, 2,000 large ones and 400 with thaws had an excused cell in 13.3%, 2.7% and 17.5%. Later trees met 3,000 small worlds more. The failures that were traced:

| seeds | what it was |
| --- | --- |
| 1000400276, 1000400764 | A saved action was lost: [141](bug-141-damaged-last-write.md). |
| 1000101948, 1000200283, 1000401533 | [140](bug-140-old-disk-as-three-become-two.md). The lab was not at fault, as is said above. |
| 1000401027, 1000400879, 401187, 401082, 401901 | [151](bug-151-pair-takes-an-uncommitted-change.md), [152](bug-152-lost-though-a-change-can-be-undone.md), [153](bug-153-invite-names-leavers.md), [154](bug-154-leaver-told-too-soon.md) and [185](bug-185-caller-draws-a-seat.md). |
| 2000400180, 1000800134 | [155](bug-155-stale-hosts-outvote-a-lone-voter.md) and [186](bug-186-marked-voter-of-a-new-pair.md). |
| 1000200352 | A player whose subscriber had no current view yet was not counted as held. On `7e032d7` the seed fails, and passes with the change of `70226c4` alone. |
| 1000400319, 1000401247 | A clock ran at a tenth of its speed, so its peer's ten seconds had not passed. |
| 1000102670, 2000400027, 1000400955, 401142, 401329, 401766, 2000400384 | A newcomer had heard from nobody, since the open peers in its invite had left for good. |
| 400032 | The player's avatar had yet to be delivered by an excused cell, as was suspected of 2000000057. |
| 2000400313 | A transfer hung at a cell that waits for its lost custodian ([21](bug-21-waiting-for-a-custodian.md)). |
| 401912, 2000400377, 2000400380 | [187](bug-187-two-branches-share-a-world.md). |

**The kept seeds' excuses are right.** In 20271200 five of a cell's nine voters leave for good within 84 ms, four of them without a goodbye. In 2020270668 and 2020270320 the scattered voters come back by turns, each
after a reboot, and go for good. Where a majority of 2020270668 meets that could confirm one of them, it is for under two seconds.
