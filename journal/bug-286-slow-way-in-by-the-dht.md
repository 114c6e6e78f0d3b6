# 286. Many newcomers to a world behind routers take over a minute to get in by the DHT (open)

**Found by** the swarm, at seed 2400297, once [280](bug-280-finished-transfer-is-called-stuck.md) no longer hid it.

**How it shows.** `no_recovery: p25 is not in play`. No promise is broken.

**What was traced.** All open members have left, and fifteen newcomers arrive, of whom four are open. The DHT is turned on at 82 s, and the swarm allows 70 s. Hidden newcomers trickle in from 92 s.
The open ones find members in the record, whom they cannot call. The first is in at 151.9 s, and everybody by 159.1 s.

**What was not.** Why no member calls an open newcomer sooner. The likely reasons are that the newcomers write over each other's record, and that a member's searches are up to a minute apart.

**Test.** `many_newcomers_get_in_by_the_dht_in_good_time` in the swarm's `seeds.rs` is expected to fail.
