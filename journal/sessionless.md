# Strangers without a handshake

**The problem.** Among strangers each question was a handshake. In a simulated rush of 450 among 1,500 peers, an arrival brought the crowd's coordinator 7.4 of them.

[ARCHITECTURE.md](../docs/ARCHITECTURE.md#invariants) has the design.
