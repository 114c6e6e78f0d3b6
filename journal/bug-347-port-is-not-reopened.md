# After a power cut, an always-on peer never asked its router for its port again

**Found by** a tester (a model). A friend behind a symmetric router could not reach it.

**Cause.** It waited for another peer to find it hidden, and none could reach it.

**Fix.** A peer behind a router asks at once if it is always on, or has had a port before. An empty file in its folder, `port-mapped`, says so.

**Cost.** An always-on peer whose port is forwarded by hand asks too, unless it has `--map-port never`.

**Tests.** `port_mapping::tests::a_peer_that_is_always_on_or_had_a_port_before_…`.
