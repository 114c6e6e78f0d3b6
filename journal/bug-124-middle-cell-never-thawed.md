# 124. The middle cell was never thawed if it froze soon after an outage of the root

**Found by** a tester of the fix of bug 23, which made it.

**Seen.** The root ran again after 20 seconds, and one of its promisers had left. Then the middle cell froze. All nine of its voters came by turns, and none promised.

**Cause.** A voter with a thaw of the root in its log promised nothing. Only its own cell could take that thaw out, and it was frozen.

**Fix.** The rule now looks at the custodian, which runs, and not at the log of a cell that cannot change. A cell asks for the promises of one of its own custodians only
within five seconds of a *muster*: a new entry that all its voters have acknowledged. A bound voter acknowledges nothing, and none promises within 15 seconds of
acknowledging. So the promise that would close a ring is never asked for. The same holds for ceding promises. Both halves of the rule of bug 23 are gone.

That also covers a voter that is still bound after its thaw has been called off, which the old rule did not.

**Tests.** `custodians::the_root_and_the_middle_cell_each_thaw_though_they_froze_with_a_thaw_of_the_other_open`, in both orders. The story of bug 23 is unchanged.
`crates/models/src/ring.rs` checks the rule for three cells, and finds a ring without each of its four guards.

**Cost.** Each promise to or from the middle cell and the root waits until all the custodian's voters answer or have been shed. While somebody asks after such a thaw, its custodian
commits an entry every five seconds. A new command, and a new field in a custodian's answer. The model takes a report to be fresh: a ring would need one that is ten seconds
on its way, to a voter that has asked for it, gone back to its group and lost it again. That would cost time, and no saved action.
