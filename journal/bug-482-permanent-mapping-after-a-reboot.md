# 482. After a router's reboot a mapping was left, or a housemate's was removed

**Found by** a tester (a model), on real processes.

**How it showed.** Against a mock router that came back with another control port, or with an empty table.

**Cause.** The removal used the first control address, and went by the port alone.

**Fix.** Each renewal updates the address. Before removing, the peer renews once more, and leaves a port that the router says belongs to another.

**Cost.** A slow router can hold up the end of the process for 0.8 s, where it was 0.4 s.

**Test.** `port_mapping::tests::a_permanent_mapping_is_removed_…` and `a_port_that_has_since_gone_…`.

**What is left.** A peer that quits between such a reboot and its next renewal, at most a minute later, still leaves its mapping.
