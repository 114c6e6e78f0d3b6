# 212. A cell froze though three of the five voters that the faults had met were running

**Found by** the swarm, seed 1200632.

**How it showed.** Two of five voters rebooted, and the coordinator logged the demotion of one. In the same moment a third vanished and a fourth said goodbye, which the lab cut short after two seconds. The rebooted came back and
committed the demotion. Half a second later the leaver was gone, and two of four voters were left, beside the demoted one as a learner. The cell stayed frozen.

**The cause.** A coordinator undid a change only until a majority of the new voters had acknowledged it ([20](bug-20-late-removal.md)). Here they had, with the leaver.

**The fix.** It remembers whom it demoted until its next change of voters. If it has to resign with just half of the voters in reach, and that member runs, it first logs its promotion, and is elected ahead by that
(`group/src/change.rs`). That is the same step as the undo, and the model already allows it at any time. A pair is left out, since the restart rule counts on a settled one.

**Test.** The group's `votes::so_is_one_that_was_borne_out_…` fails without the fix.

**Cost.** None that we know of.
