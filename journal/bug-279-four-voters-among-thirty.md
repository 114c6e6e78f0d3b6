# 279. A cell stays at four voters among thirty running peers

**Open. Found by** the swarm, at seed 2002200012.

**How it shows.** "cell 0 has only 4 voters that run with its data". Twenty running peers are behind a NAT and ten are open. There is no rendezvous.

**What was traced.** The cell has a coordinator after the faults end at 174 s, and hands over twice. Its last attempt to recruit is at 166 s, and none follows up to the end at 273 s.

**What was not.** The cause. It may be [bug 278](bug-278-newcomers-outside-routers.md) again, with the four cut off from everybody else: nothing was seen that shows or refutes it. The scenario was not shrunk.

**What would mend it.** Unknown. See first whether the four voters have any other peer among their contacts.

**Test.** `a_group_of_four_among_thirty_peers_recruits` in the swarm's `seeds.rs` is expected to fail.
