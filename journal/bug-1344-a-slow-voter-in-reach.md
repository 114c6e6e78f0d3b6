# 1344. Two old disks went on without a voter who was in reach

**Found by** a tester (a model). Five friends with 300 cells started together, two of them rolled back. The one who had the writings ran, and cells went on without her.

**Cause.** A busy peer asked only a majority, which [was mended](several-old-disks.md). But the last call still ended after two seconds, and on 400 kbit/s her answers take longer. A late round of asking also left it to end on stale news of who was up.

**Fix.** While the unproven voters are a majority, a member waits for each voter whose peer it hears, unless that says that it has no replica. In a peer's first five seconds everybody who is not down counts as heard, as in a poll.
The wait ends only in a fresh round of asking, after 12 seconds, or two minutes for a voter that is answering for other cells. A liar could be silent for ever. Where the proven answers meet every majority no other can matter, and nobody is waited for. That is the rule that `models::restart::traceless` checks, with "in reach" no longer cut short by a timer.

**Cost.** After a power cut of most voters, one that stays away holds a cell up until it is known to be down, or for six seconds. One that runs and does not answer holds it up for 12 seconds.

**Failed.** A minute for every voter that is heard. `many_cells::a_friend_who_reads_no_bundle_…` then froze every cell for that long.

**Tests.** `last_calls::one_whose_peer_is_heard_…` and `but_not_for_good_…`.
