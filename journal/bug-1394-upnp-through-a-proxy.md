# Bug 1394: UPnP's calls went to `HTTP_PROXY`

**Found by** a reviewer (a model), by reading `f4146539`.

**How it showed.** With a proxy in the environment, the calls that forward a port went to it, and not to the router.

**Cause.** `igd-next` builds its requests with the environment's proxy, and has no setting against that. Our own search already avoided it.

**Fix.** The four calls are ours now (`node/src/port_mapping/service.rs`), and share the search's one way to fetch XML. `igd-next` is gone.

**Not taken.** Setting `NO_PROXY` needs `unsafe` in a process with threads, and would reach the calls to doors too.

**Cost.** A hundred lines. They have been run against the tests' stand-in routers only.

**Test.** `port_mapping::tests::so_it_is_where_the_environment_names_a_proxy`.
