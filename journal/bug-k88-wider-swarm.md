# K88, K92. What the swarm never drew

**Found by** testers (models), who showed over a hundred bugs in a program that passed thousands of seeds.

**Fix.** The tests now draw 42 worlds with a liar, and seven new [twists](../docs/TESTING.md#the-swarm). Earlier seeds keep their scenarios. Every run has two more demands:
each voter's log catches up, and no action ends `unknown` before the first fault.

**What each finds.** A fix was taken out for a while, and the first seeds were run. They passed with it in place, but for the one that is noted.

| widening | taken out | seeds that failed |
| --- | --- | --- |
| A far voter | [325](bug-325-far-voter-stops-taking-entries.md) | 4 of 6, one of which fails anyway. With half the murals on slower lines, none of 10 did. |
| Many cells | [333](bug-333-explored-world-elects-for-ever.md) | 3 of 4. With 100 to 400 cells among two to eight peers, none of 6 did. |
| A busy cell | [336](bug-336-busy-cell-is-handed-round.md) | 6 of 6 |
| Races | The check that the root took this very order, as in [304](bug-304-two-patches-at-once.md) | 1 of 8. Without the check of unseen patches, none of 20 did. |
| A failing disk (`store/src/log/random_faults.rs`) | [404](bug-404-failed-rename.md), and then [405](bug-405-torn-sector.md) | The first, each time |
| Successors | The report of cells that were set back | 2 of 30. **Without the emptying of outdated cells, none did.** A run is shorter than the five minutes by which a cell may be set back. |
| Sleepers | [331](bug-331-woken-laptop-follows-a-ghost.md) | **None** of 8, nor of 4 harsher ones. So it is not shown to find anything. |
| Earlier rules | The yield of [328](bug-328-majority-waits-for-an-arrivals-source.md) | **None** of 20 small worlds. Nor is this. |

**What they found.** [530](bug-530-busy-cell-leaves-actions-unknown.md), [531](bug-531-made-up-key-votes-at-once.md), [532](bug-532-liar-among-few.md), [533](bug-533-voter-behind-after-a-burst.md) and [534](bug-534-forked-beside-a-lying-follower.md).
Nine of 60 worlds with successors first failed since a member was too old for an order, and was rightly told so. All now update first.

**Still not drawn.** The real collector of a successor, whose slow friends are only modelled as missing cells. One key on two machines. Peers of an earlier program, and its stored worlds. Failing calls outside the log. The lies that no guard stops.
