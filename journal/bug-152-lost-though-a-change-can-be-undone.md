# Bug 152: `status` called a cell lost that a demoted voter could revive

**Found by** the swarm, in tracing seed 1000400879.

**How it showed.** Two of five voters lost their disks while a third was being demoted. The coordinator logged the undoing of that ([20](bug-20-late-removal.md)), so the cell needed only the demoted voter. `status` said that it was lost.

**The cause.** If the applied roster could never have a majority again, `Group::lack` looked no further.

**The fix.** It then goes by the logged roster, where a candidate may.

**The test.** `votes::a_group_that_can_undo_a_ruinous_demotion_asks_for_the_demoted_and_is_not_given_up`.

**The cost.** None.
