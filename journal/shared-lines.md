# Somebody else's upload, in the lab

`shared-line` needs a home in which another device fills the uplink. The peer must tell that queue from its own, so the other device has to
react as a real one does: a constant load or a fixed extra delay would reward a controller that starves it.

## The model

One CUBIC flow (`stage/src/net/upload.rs`) puts each of its segments through the same `Queue` as the peer's packets. It has no timers. A link
brings it up to date whenever the peer sends, so `sim` and `live` share it and neither needed a new kind of event. We did not build a fluid model,
because it cannot say whose packet a full queue drops.

- **Only the router drops its segments.** With the scenario's random loss of 0.4% on top, Mathis's formula gives a flow about 8 Mbit/s at 30 ms,
  so on the faster three homes in four it would never build a queue. The scenario is about a full one, so we took the harsher reading.
- **Its acknowledgments have 2 ms of jitter,** against phase effects in a drop-tail queue. That is from the literature; we did not try without.

In its tests, alone on 10 Mbit/s with 500 ms of queue, it takes over 99% of the line, and the queue saws from about two thirds to full. Beside
a peer that sends a steady 2 Mbit/s it gets about 80%.

## What it showed, before the network layer was rebuilt

`shared-line`, shortened and with few peers, at `b1a687d`:

| | `seen_ms.p99` | `bystander_seen_ms.p99` (limit 350) | `own_queue_ms.p99` | `upload_share.mean` |
| --- | --- | --- | --- | --- |
| `sim`, 200 peers, 2 minutes | 1,144 | 1,104 | 3.9 | 0.95 |
| `live`, 24 peers, 70 s | 1,120 | 1,116 | 0.4 | 0.97 |

Bystanders fare no better than those whose own line is full, which suggests that a peer behind an upload goes on coordinating.

## Against the kernel

`cargo bench -p driftmoor --bench shared_line` uses the kernel's rate limiter, queue and CUBIC: 3 Mbit/s and 200 ms, with no other delay. Two hosts
each have an upload beside them. One run, on a busy machine:

| | the uploads' shares | copied, by both | the coordinator's player, p50 / p99 | the follower's |
| --- | --- | --- | --- | --- |
| nothing to copy | 98%, 98% | | 365 / 519 ms | 726 / 916 ms |
| four newcomers copy 6 MB each | 85%, 87% | 0.37 Mbit/s | 350 / 714 ms | 693 / 1,106 ms |

On the new network layer the uploads get 81% and 88% while 0.31 Mbit/s are copied, and the two players wait 356 / 1,188 and 675 / 1,163 ms. That is no better
than before. Every host here is behind an upload, so there is nobody to hand over to.

**Wrong guess:** we expected the old pacer to leave the upload under 70%. It already yields, so that share alone will not tell a better
controller from a worse one. The rate of copying must be read beside it.

The upload has to pass through a router's namespace. On the sending machine's own interface, TCP Small Queues would keep it from filling the queue.
