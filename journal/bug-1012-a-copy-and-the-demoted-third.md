# 1012. A copy went on with a demoted third voter, beside its original

**Found by** [the model of two machines](bug-1010-two-machines-vote-alone.md), run once with three members, and then shown in a group's story.

**What it takes.** A demotes C, and dies before B and C know that this is committed. A copy of its folder from that moment is confirmed by both. The original then reboots, and draws a later incarnation than the copy's without hearing of it.
A partition leaves the original with B, and the copy with C.

**Cause.** One of a pair that has just been three goes on without the third, if a poll finds nothing. So C never records the original's incarnation, and with the copy it undoes the demotion. Both sides save.
B had recorded the copy's incarnation, and the original's replaced that. This lies next to a stated limit, a disk that is cloned as three voters become two. But here the rollback guard has noticed the copy.

| option | |
| --- | --- |
| Such a pair always waits for the third, or for its owner | Not built. It is safe, and freezes a cell whenever a power cut falls into that moment. |
| A doubted disk waits while the demotion is only logged | Not built. The two machines can swap parts, and then neither is doubted. |
| An answer names the incarnation that its giver knew before, and an asker that never had it is superseded | Not built. It changes a message, and a member would have to store all of its own incarnations since it was confirmed. |
| **A doubted disk's incarnation leaps ahead,** by 256 to 511 | Chosen. An original that has only rebooted is then superseded at B, and waits for C. No message or record changes, and a disk that nobody doubts does as before. |

**The model** holds with leaps in 2.7 million states, with three members, two epochs, two leaps and one reboot after each. Without them it has two coordinators after ten steps.

A scene that goes on to a lone voter did not end in four minutes.

**What is left.** The original can still outdo its copy by 256 restarts that B never hears of. Two doubted disks that leap from the same count land within a reboot of each other about once in a hundred times.
A disk that is doubted only after it has asked does not leap: that is a copy which the guard has missed. The mend of 1010 does not rest on leaps, and its scenes are checked without them.

**Cost.** A byte in the messages that name such an incarnation. Two doubted disks that supersede each other every two seconds use the counts up in eight months.

**Test.** `twins::a_copy_does_not_go_on_with_a_demoted_third_…` failed before.
