# A peer could not be called while a nearer member had its old address

**Found by** a tester (a model). A returning friend waited for eight minutes beside a running host.

**Cause.** One QUIC connection serves all the paths of a dial. The wrong key came first and ended it, and the peer was then refused at any address for 3 s.

**Fix.** A failure rules out only the path that it came by. The dial begins again at once by the others, or by any new one (`link/src/transport/refusals.rs`).

**Cost.** A peer of another release is dialled once for each of its paths, six at most, and not just once.

**Tests.** `old_addresses::a_peer_is_reached_…`, which failed before.
