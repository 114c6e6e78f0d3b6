# 245. Five honest newcomers in a week locked a small world's regulars out

**Found by** a tester of groups, with real peers. The fix of bug 223 caused it.

**Seen.** While the regulars were away, a guest brought a friend and left for good. The fifth time, they did not take the newcomer's log. It voted alone, and after its goodbye the world stopped.

**Cause.** Each return costs a held copy. Only a fellow without such a copy can bear it out, and the only one had gone. With four held, the stranger was refused.

**Fix.** Nobody is refused for want of room (`host/orphans/aside.rs`). The oldest held log and the newest stay. Of those between, one whose hold has lapsed goes first, and else the one that
stood for the shortest time. So a burst of false logs pushes out only its own.

**Tests.** In `newcomers::`, `one_regular_follows_…` and `two_regulars_follow_…`, and `aside::tests`.

**Cost.** Part of bug 223 is open again. If a host has an old copy that nobody bears out, and two more of that week that stood for longer than the true log, two false logs push the true one out.
No bounded list can tell a run of newcomers from a run of liars, and honest play comes first. `aside::tests::nor_one_that_is_later_than_those` (gone since `4d398a33`) is expected to fail.
