# 452. A peer spun at every start after a fast round trip of 300 islands

**Found by** a tester, which is a model.

**Seen.** A lone player sailed to 300 islands and home in a few seconds, and quit at once. At every later start one thread ran flat out in `Peer::drain_signals`, and the API answered nothing.

**Cause.** The start took up hundreds of open deliveries between the peer's own cells, with room for 256 routes. A route also holds what ends two exchanges, and eviction lost that.

- News of a route hurries the deliveries to its cell, and each brings the route to its source. That had been evicted, and was news again. In the simulator the loop ran through 2 to 345 cells, so a ring need not be longer than the table.
- A delivery with unknown signers is held while they are sought, at most once a second. Eviction lost both the signers and that time. This loop was read from a profile and the code.

**Fix.** A route is evicted at most 32 times in one instant (`routes/evictions.rs`). After that the table outgrows its limit, and the evictions are made up when room is next needed at a later instant. Below that count nothing changes.
A debug build also fails after a million signals in a row, so that such a loop fails a test and does not hang it.

**Failed attempt.** Acting only eight times a turn on news of one route ended the first loop. Two of twelve runs then spun in the second.

**Test.** `round_trips`, in the simulator's stories: a goodbye after 300 islands, and crashes after 370 and 500.

**Cost.** A count for each route that the latest instant evicted. In 18 runs of 270 to 500 islands, no run put off more than four evictions.
