# Bug 140: one old disk froze three voters who were just becoming two

**Found by** the swarm, seeds 1000101948 and 1000200283. They had been put down to the lab, and [bug 67](bug-67-the-swarm-excused-too-much.md) called it a wait that is allowed.

**How it showed.** One of three voters came back with an old or empty disk, while the other two were taking the vote of one who had said goodbye. The cell then waited for
`vouch --accept-loss`, with everybody online and every saved action on a running disk. The faults had taken one voter of three.

**The cause.** Until a new pair has committed a change, one of it may lack what the other committed with the third. So the other alone cannot confirm an old disk. But the
third is still a member and has those entries, and its answer was not counted.

**The fix.** A roster names the member whose vote came or went (`Roster::changed`). Once the demoted one has answered too, the old disk has heard both other voters of the roster
before, which is the ordinary rule. That is safe only if nobody else can have been the third, so a new pair now goes ahead only by the very reverse of its change.

**The tests.** `restarts::it_is_confirmed_once_the_third_has_answered_too_unless_that_is_a_copy_as_well`. The model has the rule, and loses an entry without `Guard::SameThird`.

**The cost.** A field of the roster has another meaning. A new pair that logs the promotion of a different third before it has settled needs both its voters, as a settled pair does.
While the third is away `status` speaks of the owner's word, and does not say that the third's coming would do too.
