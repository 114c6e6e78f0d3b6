# 286. Many newcomers to a world behind routers take over a minute to get in by the DHT

**Found by** the swarm, at seed 2400297, once [280](bug-280-finished-transfer-is-called-stuck.md) no longer hid it. No promise was broken.

**The cause.** All open members have left, and fifteen newcomers arrive, of whom four are open. A newcomer cannot call a hidden member until that has read of it in the record and dialled.
Some twenty peers wrote the record in step, and of each round's writes only the last was kept. Meanwhile the gaps between searches grew to a minute.

**The fix,** in three steps. The DHT is turned on at 82 s, and the swarm allows 70 s.

| | that seed |
| --- | --- |
| Before | The first open newcomer is in at 152 s. |
| A peer that nobody can call, or that has yet to get in, searches every 15 s | Still fails. The gaps, which were the first guess, were not enough. |
| And one that was written over twice waits a random time | Passes. |
| And a writer puts back those whom its last round had read | Passes. The open four have a view at 109, 118, 119 and 135 s. Its own gain was not measured. |

**The cost.** Up to three members of a world without an open peer search four times as often. So many newcomers at once still wait 25 to 55 s.

**Test.** `many_newcomers_get_in_by_the_dht_in_good_time` in the swarm's `seeds.rs`, on the model of the DHT. Collisions were not tried on a real one.
