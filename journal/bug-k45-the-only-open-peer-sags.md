# K45. A sag of the only open peer cuts players off

**Found by** [a scenario](uplink.md). **Not mended,** and no code was tried.

The last open peer of 16 falls to 500 kbit/s. From ten seconds later, none of the four players behind symmetric routers saves anything. In one run all four saved within ten seconds of the line's return.
They have no other forwarder. Whether that line could still carry their actions was not traced.

A peer that sends but cannot hear is down after 4.3 s, where a dead one is after about one.

**Tests.** `long_waits::players_behind_symmetric_routers_…` and `liveness::a_peer_that_can_send_but_not_hear_is_down_…` are expected to fail. [The stale host](suspects.md) was not looked at.
