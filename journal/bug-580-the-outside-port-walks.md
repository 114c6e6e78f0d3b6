# 580. The outside port changed at each renewal

Some routers answer 718, "taken", for a port that is mapped already, even to its holder. The peer then took the next port, so its invites named one that would lapse. Nothing remembered what had been granted.

One [`Lease`](port-mapping.md#what-a-lease-is) now does (`43ed38a9`). A renewal asks for that port, and keeps it if the router calls it taken. Quitting gives it back, and a router that has only PCP is asked in that.

The tests are `a_port_that_the_router_calls_taken_even_to_its_holder_is_kept`, `a_renewal_suggests_the_port_that_was_granted_and_quitting_gives_it_back` and `a_router_with_only_pcp_grants_a_port_and_renews_it_under_the_same_nonce`.
Their routers are imitations. A router that refuses renewals and lists no mappings still loses ours for a few seconds every 20 minutes.
