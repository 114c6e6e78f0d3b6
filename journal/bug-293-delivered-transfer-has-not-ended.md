# 293. A transfer that was delivered has not ended at its source (open)

**Found by** the swarm, at seed 2003100272, in a world with thaws. `e272109` fails it too.

**How it shows.** `stuck_transfer`: at the final audit the root still has an avatar on its way to cell 1, which is not frozen and holds it. The avatar is not lost. It is the same after 100 s more.

**Cause.** Not traced. It reads like [bug 280](bug-280-finished-transfer-is-called-stuck.md), whose fix does not cover it, so it may be the audit's fault or the peer's.

**Test.** `a_delivered_transfer_ends_at_its_source_in_a_world_with_thaws` in the swarm's `seeds.rs` is expected to fail.
