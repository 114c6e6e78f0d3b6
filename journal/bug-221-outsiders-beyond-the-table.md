# 221. Groups never found outsiders that their coordinators' routing tables lacked

**Found by** a developer, with the swarm's faults in worlds of chained invites, while checking the fix of [187](bug-187-two-branches-share-a-world.md).

**How it showed.** In worlds of 31 and 38 peers, nearly all in one branch, a group stayed at five or seven voters though another outsider ran. With fewer than three outsiders known, the branch would have kept its majority.

**The cause.** A coordinator looked for outsiders only in its routing table. That has 32 neighbours and a few beyond, and its upkeep asks only for the nearest twenty, so even a smaller world's farthest may be missing.

**The fix.** While one branch has most of a group's seats, in a world of about 90 or fewer, its coordinator looks up the far parts of the key space, and counts those whom it meets as online (`env/census.rs`).

**Test.** `outages::five_outsiders_get_a_vote_in_every_group_…` fails without the fix.

**Cost.** One lookup every 30 s for each peer that coordinates such a group, in a world of over twenty. That includes worlds that came by one shared invite. Beyond some 48 peers it takes three minutes to go round.
