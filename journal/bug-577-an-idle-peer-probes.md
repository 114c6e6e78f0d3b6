# 577. Three idle peers each used 10.6 GB a month

Nine tenths of it were bandwidth probes. A peer measured its uplink on a schedule, whether or not anybody had a use for the figure.

While nobody plays at a peer or in its cells, it now measures once an hour, or for a reason, such as a queue on its line. When play begins after a long rest, it measures at once (`link/src/probing.rs`, `faa3101c`).

Each of three real peers then used 0.6 GB a month, both ways together. The test is `idle::three_peers_without_clients_write_nothing_and_use_under_a_gigabyte_a_month`.
The other tenth, and what failed on the way, are in [576](bug-576-an-idle-peer-rests.md).
