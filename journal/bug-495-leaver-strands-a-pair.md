# 495. A leaver left the votes to a pair of whom one was dead

**Found by** the saved swarm scenario `401082-20.toml`, whose course has changed since `7edaaed0`. Which commit changed it was not looked for.

**How it showed.** Three vote: p0, who has crashed and lost its disk, p4, and p11, who is saying goodbye. p11 is elected, inherits its own demotion, commits it, and hands over to p4. It applies the change
only after stepping down, so it logs no reverse. Having no vote, it exits in that instant, with no warning and 15 s of its goodbye left. p4 never hears of the commit, counts three voters, and so rightly refuses p0 its seat.

**The fix.** A leaver that has committed its own demotion stays while the pair is unsettled, one of the two is down, and neither is quitting (`strands_a_pair`). The other can then undo the change with it.
Only the moment of such a leaver's exit changes, within the usual bound. This is [154](bug-154-leaver-told-too-soon.md) for three voters.

**The test** is the scenario. It and the swarm's checks are unchanged. No suite was run, and there is no story of its own.

**It passes with cell 1 excused, not recovered.** p11 gets its vote back. But p4 crashes every two seconds, nobody takes p11's place, and at 32.8 s, with both others down, p11 leaves with the `KeptVotes` warning.
That is the existing excuse of a majority lost for good. At `7edaaed0` cell 1 recovered, and cell 3 was excused.

**The warning.** A leaver whose goodbye ran out beside the stranded pair gave none, since it has no vote. It now does. `goodbyes::a_leaver_whose_goodbye_runs_out_…` fails without that.

**Not mended.** The cell still waits for that leaver, one that is killed cannot warn, and `excuse_as_three` has no such case.
In many timings that were tried for the story, the leaver exited soon after the coordinator's death, without having applied its demotion and with no warning. The cell then waited too.

**Expected to fail:** `goodbyes::the_cell_does_not_wait_for_such_a_leaver_whether_it_is_killed_or_its_goodbye_runs_out`.
The dead voter returns with an empty disk. The cell waits in both cases, and goes on once the leaver is back.
