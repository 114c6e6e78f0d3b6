# 579. A spare router took the request for a port

In a home with a second router that only serves Wi-Fi, that one answered the UPnP search first, and the gateway was never asked. We had read `igd-next`'s `allowed_gateway_ips` as a filter.
It only adds addresses to trust. The crate also takes a device's first service, which on a DSL router may be unused.

The search is now our own (`port_mapping/search.rs`, `43ed38a9`). It prefers the default gateway, and tries each of its connections. The test is `a_spare_router_that_answers_first_is_passed_over`.
[The options](port-mapping.md#one-crate-or-our-own-search) say why no crate would do.
