# 1010. Two machines with one key could both vote alone

**Found by** a model, `restart::twins`. We wrote it because the rule for [an unseated voter](bug-433-second-machine-freezes-cells.md#a-model-of-what-stayed) had been widened without one.

**The model.** The other models know two lives, and the copy's is always the later. Here lives are numbered, so a machine that reboots can outdo its twin's life without ever hearing of it.
The second machine starts from a copy, or with the other voter's log. No poll finds anything, and every later life passes for a doubted one. It has two members, three epochs and two counts of restarts.

**Our wrong guess** was that the unseating would be at fault. With the assumption that no reboot outdoes a life unheard, three scenes held as the code was. No counterexample needed it.

| what the model found | in the peer | mend |
| --- | --- | --- |
| A coordinator demotes itself, and both machines fetch that entry. | No coordinator proposes that. | The model forbids it too. |
| A friend hands its lone vote on, and the second machine demotes it before the pair has settled. | A replica reviews its group before it chooses a change, so `Settle` comes first. That is by reading. | The model's guard `SettleFirst`. |
| A machine dies having logged the friend's demotion, and not sent it. A copy of its disk is confirmed, commits that entry and saves alone, and the friend never hears of the commit. The original reboots, lacks nothing that is known to be committed, and commits the same entry. | Yes. Both then vote alone. | **A member that is confirmed because the other lacks the demotion drops that entry.** To go on alone it must then commit another first, which the original is shown to lack. |
| A doubted lone voter is superseded, and begins a later life with the answers that it had. It then fetches a log in which their givers vote, and is confirmed by them. | Perhaps with a third member. With two, a log is fetched only right after a fresh answer. | **Those answers no longer count as a witness's.** |

**Failed.** To drop the entry only from a doubted disk left a longer path, in which both machines reboot.

| scene | states |
| --- | --- |
| The friend leaves a pair | 0.7 million |
| The key leaves a pair | 1.1 million |
| A friend comes to a lone voter, and goes | 4.2 million |
| The key takes a friend's lone vote over | 4.5 million |

The first scene also holds with three counts of restarts, in 2.7 million.

With three members it found [1012](bug-1012-a-copy-and-the-demoted-third.md), which needs no unseating either.

**Left out.** A disk that goes back unnoticed: that forks the smallest groups anyway.
The code also demands that an unseated voter's log has not changed. The model holds without that in the first scene, since a fetched log that matters casts doubt by itself.

**Tests.** The model fails without each of its five guards. `twins::a_copy_does_not_go_on_alone_…` among the group's stories shows the first mend. The second has no story.
