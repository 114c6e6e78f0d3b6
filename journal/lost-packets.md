# Lost packets: say it twice

**The problem.** `calm` must have `seen_ms.p999` under 300 ms, and an early run had 336. An action crosses two links where
nothing can stand in for it: player to coordinator, and coordinator to watcher. At 0.1% loss that is one action in 500,
so the p999 is the *median* of the actions that lose a packet.

We had assumed that QUIC would mend a loss in about a round trip. A trace of the real transport showed 196 ms instead of
30: when the only packet on a connection is lost, quinn waits for a timer, sends an empty probe, and sends the data again
only when that has been answered.

## Options

`calm`, simulated, 600 peers, 100 s, the same seed:

| | p50 | p99 | p999 | `packets_per_s.p50` |
| --- | --- | --- | --- | --- |
| Once, on the stream | 128 | 174 | 280 | 38.4 |
| **Again as a datagram, 3 ms later** | 128 | 172 | **186** | 39.6 |

On real processes, three runs each against the baseline, p999 went from 303-335 ms to 199-207, and p99 did not move
(`../docs/PERFORMANCE.md`).

We did not build the third option, following the message with an empty packet so that the gap shows sooner. It costs the
same packets and would still lose a round trip.

The echo is numbered by the link, which drops whichever copy comes second. Doing that in the peer would have been less
code, but an action could then be refused for overload and its echo accepted.

Only actions are echoed, and the events of cells with fewer than twelve players. In a busier cell the next batch shows the
gap soon enough. Appends need none: a majority does not wait for the unlucky one.
