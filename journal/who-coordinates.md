# Who coordinates

**The problem.** An action makes four one-way trips, and the coordinator is at one end of every one. So its place decides
`seen_ms` more than anything else that we control.

## Options

300 simulated peers with cells of 2 MB and a median session of 20 minutes, 150 s timed, one seed. The rivals are in
`a304b21`.

| coordinator | `seen_ms` p50 / p99 / p999 | `cross_ms.p99` | copied for each byte lost | uplink used, p50 |
| --- | --- | --- | --- | --- |
| Any member | 152 / 207 / 226 | 698 | 1.09 | 1.0% |
| **The best placed member** | 134 / 185 / 256 | 544 | 1.09 | 0.9% |
| A lone player's own peer, else the best placed | 83 / 171 / 430 | 902 | 1.26 | 3.1% |

We keep the best placed. A lone player's own peer is tempting, and wins the median by 50 ms. But it copies a cell and
changes the roster twice at every border. That breaks the limit of 1.25 bytes copied even at this doubled churn, which
flatters the ratio, and it makes crossings and the far tail worse. Its 14 ms at p99 would also shrink at full size, where
cells with many players make up more of the tail.

## How "best placed" is known

Each peer tells its partners its mean least round trip to its own partners. They are chosen by hash, so they are a fair
sample of everybody, and one number is enough. We had expected to need network coordinates. A weak uplink adds to the
cost in proportion to the crowd, so the same comparison moves a festival to a strong peer (`crowds.md`).

A handover must save 6 ms, and more in a crowd, where every player has to find the successor. The next in line by the same
cost stands first in an election.

## What it costs

The most central peer of a neighbourhood coordinates nearly all its 45 cells. It sends five times the packets of the median
peer (`packets_per_s` 388 at p99 against 74 at p50, 2,000 peers), and its death is 45 elections at once.

## Noticing its death

In the same runs, with the whole peer rather than the link layer's harness:

| liveness | `failover_ms` p50 / worst of 20 | packets a second, p50 |
| --- | --- | --- |
| **Slow probes, and an alarm to the others** | 1,488 / 1,767 | 133 |
| Heartbeats between all partners every 0.3 s | 1,168 / 3,874 | 222 |
