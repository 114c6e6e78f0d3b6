# The real transport in the simulator

**The problem.** The simulator used to have a model of the whole transport, so it could not find the transport's own faults. Now it runs
the peer's network layer, quinn and TLS included. That made it five times as slow and five times as large, and `evening` at 40,000 peers
must still fit a machine of 128 GB.

**What we chose.** Up to 4,000 peers everything is real. Above that, a light model replaces quinn and TLS and nothing else.
`sim --model-quic BOOL` forces either.

All runs are `evening`'s population for 37 simulated seconds unless it says otherwise, on a machine with a load of 35 to 120. Rivals ran at
the same time, and we compare processor seconds. "Before" is `8c2ed67`.

| 400 peers, one thread | processor s | peak MB for each peer |
| --- | --- | --- |
| Before: the whole transport is a model | 18 | 1.0 |
| The real transport, as first written | 90 | 5.4 |
| The same, trimmed (the same digest) | 87 | 5.1 |
| The real transport on a model of QUIC | 38 | 1.3 |

## Where it went

**Sessions are many.** Each lookup opens one to every peer that it asks, and a session lasts about half a minute. With 1,200 peers, the mean
peer had 270 of them after 30 s, and 170 to 220 later. That world took 7.8 MB a peer.

**Each takes about 23 KB**, by a sampling heap profile:

| | KB |
| --- | --- |
| quinn's `Connection` and our `Session` | 6.8 |
| What rustls keeps after the handshake | 5 |
| Expanded AES keys: QUIC's, the next ones, and those for items | 4.5 |
| Streams | 3 |
| The map of sent packets, our outbox, and the rest | 3.5 |

**Time has no peak.** Cryptography took 20%, quinn 13%, our transport 11%, and the allocator, copying and containers 23%.

## Trimming the real one: a miss

We expected to find waste in our own code, and **gained 4% of the time and 5% of the memory**. A stream now takes memory only once it is written
to, an empty outbox takes none, rustls has no store of sessions, stand-ins share their zeros, and two small vectors are inline. The rest belongs to
quinn and rustls. Freeing the TLS state after the handshake would save a fifth, but quinn asks it for new keys later, so we would need our own
copy of quinn's glue to rustls. We did not. Prefetching a host's sessions before its turn gained 1.5%, which is noise, and was not kept.

What would help is fewer sessions, such as a shorter life for one that only a lookup has used. That changes what is sent, and is left open.

## Two models

- **quinn with null cryptography** could have given the very same digest, which is the best test that a model can have. We did not build it, because the
  profiles rule it out: it leaves 12 KB a session, which at 250 sessions is about 180 GB at the full size, and it saves only a quarter of the time.
- **A stand-in for the connection** takes under 1 KB. The transport now reaches QUIC only through three traits (`link::connection`), which also took
  quinn's types out of the rest of it. The model is 700 lines in the simulator. The scheduler, sessions, paths, forwarding, admission of callers,
  header and estimator stay real. It takes its window, MTU and acknowledgment rate from the transport's own constants.

## Holding the model to quinn

**One connection** (`sim/src/quic/tests.rs`). Two peers' links do four kinds of work over a line of 60 ms. Datagrams, bytes, and the median, mean and worst tenth
of the delays must agree within 5% on a clean line, and within 10% at 3% and at 15% loss. The mean of the worst tenth, in ms:

| quinn / model | no loss | 3% | 15% |
| --- | --- | --- | --- |
| A dial and one message | 125 / 125 | 537 / 526 | 1,516 / 1,492 |
| A message every 300 ms | 34 / 34 | 86 / 84 | 349 / 351 |
| One every 10 ms | 36 / 36 | 104 / 104 | 202 / 195 |
| 64 KB each second | 384 / 384 | 424 / 421 | 675 / 655 |

Over five sets of seeds, the largest difference in any figure was 2% on the clean line, 3% at 3% loss, and 8% at 15%.

The first form of this test ([changed-tests.md](changed-tests.md)) found two faults in the first model, though whole worlds on it had looked right. It gave the handshake and the data one timer, so a
busy dialler never repeated a lost last flight, and 7% of the messages were lost. For the same reason it recovered a quiet dial a fifth too soon.

It also found a quirk of quinn's. A dialler that has nothing more to say does not acknowledge the first answer until it is probed, which costs
three small datagrams a session. From quinn's source, we think that acknowledging the handshake stops the timer for delayed acknowledgments of data too.
The model leaves those three out, and the test adds them back.

**A world** (`sim/tests/quic_model.rs`): 60 peers with routers, 2% loss, jitter and two crashes. The two runs lose different packets, so they differ as two seeds
do, and the bounds (5% to 25%) are from that spread. Means of six seeds:

| | `seen_ms.p50` | `seen_ms.p99` | `cross_ms.p50` | `repair_s.mean` | `packets_per_s.mean` | `uplink_share.mean` |
| --- | --- | --- | --- | --- | --- | --- |
| quinn | 146.6 | 239 | 408 | 3.57 | 114 | 2.14% |
| model | 146.0 | 236 | 403 | 3.28 | 112 | 2.12% |

Repair may be about 8% quicker on the model. Later, with seeds 1 to 8, `repair_s.mean` ran from 2.8 to 4.9 s on either, and the two were within 10% but for seed 1, where the model's was a third higher and its median 15%.
Two of its 32 repairs took 13 and 11 s, which is half of the difference. In both the recruit had its image, and the coordinator sent another 8 s later. So the answer had not come, probably by the scenario's 2% loss.
The rest was not traced. The test now plays four seeds, and holds each to the other bounds and to 20% on the median repair. It holds the mean to 20% in three of them, and to 10% over all four. In a world that is collapsing the two differ far more, as any two seeds do. And since the digests differ, **the swarm stays on
quinn**: it is there to find faults in the real thing.

## The full size

| before / model | processor s | peak MB for each peer |
| --- | --- | --- |
| 400 peers, 7 simulated minutes | 94 / 158 | 1.24 / 1.45 |
| 4,000 peers | 188 / 369 | 1.10 / 1.49 |

The extra memory grows slowly with the world, as lookups do. Allowing 0.5 MB a peer on top of the 64 to 72 GB that it took, we expect **85 to 95 GB** at 40,000, and 1.7 to
2 times the processor time. We have **not measured** it, and two such estimates in [memory.md](memory.md) and [simulator.md](simulator.md) were too low. On quinn it would be over 300 GB,
and we expect 35 to 40 GB for 4,000 peers.

## A seed still repeats

TLS draws real random bytes, but no length depends on them, and quinn's own generator is seeded. `households` with 200 peers for 90 s (routers, churn, sagging lines) gave one
digest in three processes, on 1, 2 and 4 threads. On the model it gave another, the same on 1 and 3 threads. `sim/tests/repeatable.rs` checks both.
