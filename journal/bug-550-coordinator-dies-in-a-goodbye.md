# 550. A coordinator dies just as a leaver has logged its demotion

**Found by** a developer (a model), in simulation, while setting the scene of [495](bug-495-leaver-strands-a-pair.md). **Mended,** and not tried on real processes.

**How it showed.** Three vote. A follower quits, and the coordinator dies 0, 30 or 100 ms after that one has logged its demotion. In all 24 runs the leaver went within 1.6 s, with no warning, and the cell waited.
In 20 it went on once the leaver was back. In the other four, with the latest death and the shortest delays, it did not.

**Two causes,** each of which hid the other's mend.

- The third voter was elected on suspicion, committed the demotion and logged its reverse. The leaver applied the demotion and left, since the dead one was only suspect, and since another had committed the change.
- On far lines the leaver's 1.6 s were over before anybody had missed the coordinator. That one had answered since the goodbye began, so it counted as staying.

**The fix.** A leaver stays while it is the one demoted from an unsettled pair of whom either is in doubt, whoever committed that. It also stays while that demotion is logged and the coordinator has been silent for 250 ms.
And it probes the other voters of a group of three once a second.

**Left.** A coordinator that dies unnoticed in the last second of a goodbye, before the demotion is logged, leaves one of three. That is two losses at once.

**Test.** `goodbyes::no_cell_waits_for_a_leaver_whose_coordinator_dies_…`. With only the first mend, three of its eight cases failed.
