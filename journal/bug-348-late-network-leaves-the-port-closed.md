# A peer that started before its network left its port closed

**Found by** a tester (a model). A friend could not join for ten minutes, or at all if the IPv6 address came first.

**Cause.** A failure counted as a lease of twenty minutes. And whether a founder is behind a router was judged once, by its first address.

**Fix.** A failure is retried after 2 s, and then less often, up to 30 s. The gateway and the machine's address are looked at every 2 s, and a change asks at once.
A mapping is renewed each minute, since a router that reboots forgets it.

**Cost.** A router that opens no port is asked about twice a minute.

**Tests.** `port_mapping::tests::a_router_that_is_not_online_yet_…` and `so_is_that_of_a_network_…`.
