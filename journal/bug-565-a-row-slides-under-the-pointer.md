# 565. A row slid under the pointer, and one click paid for it

**Found by** a tester, which is a model. An offer was withdrawn while the pointer was on its Accept, and the next offer's button moved there.

**The kind.** Whatever others or the peer change can move a button: Share among the keepers, Befriend, Approve and Resolve in the inbox, a chest's stacks, and in the launcher
Remove, which slides to where Leave was. The guard against double clicks covered only changes that the player had caused.

| option | verdict |
| --- | --- |
| Ask twice for each such button | It doubles every trade and approval, and the list can still move between the two presses. |
| Freeze each list while the pointer is on it | Right for a mouse, with no timer. But a finger has no hover, and each new list would have to remember it. |
| Watch what lies under the pointer | It misses a finger, and a pointer that is still on its way. |
| **Compare the boxes of all buttons after each change** | Chosen. One that lands where another has been within 0.7 s is dimmed, and takes no press for 0.7 s. It needs nothing of any list. |

A change within 120 ms of a press is taken for that press's doing. Otherwise every window and tab would open dimmed. The 0.7 s is a guess at a slow reaction, and was not measured on people.
Trade also freezes its list, since its rows look alike and a player may look away: a gone offer keeps its row while the pointer is there, and for four seconds in any case.

**A wrong guess.** The first version compared only two successive layouts, and so would miss a place that stands empty for a moment.

**Not covered.** Things on the island itself, which move with the camera. They cost nothing but a walk.

**Tests.** In `slips.test.ts`, "an offer that … keeps its row" and "a button that slides into another's place". All four failed before.
