# 278. Newcomers stay outside a world whose remaining members are all behind routers

**Open. Found by** the swarm, at seed 2000684.

**How it shows.** "cell 0 has only 4 voters that run with its data", or 3 in the shrunk scenario, though more peers run and some are open. The cell has a coordinator.

**What was traced.** Most peers log off at once, and all who stay are behind a NAT. There is no rendezvous. Newcomers then arrive, and within two seconds hold their inviter to be down (in the drawn scenario the first does, and the others' invites descend from it). None is ever recruited. The only open peers are among these newcomers, so the group has nobody to fill its seats with.

**What was not.** Whom the invites named, and so which condition of `has_outlived_a_good_invite` in `trial.rs` is unmet. Either the invites passed over an open peer, which is the peer's fault, or there was no way in and the swarm should have opened the rendezvous.

**What would mend it.** In the first case, a better choice in `best_contacts`. In the second, the swarm's rule for opening the rendezvous: nobody can call a peer behind a NAT without a go-between.

**Test.** `newcomers_get_in_and_fill_the_seats_of_a_world_behind_routers` in the swarm's `seeds.rs`, an expected failure on the shrunk scenario.
