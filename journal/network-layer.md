# One network layer

## The problem

At `8c2ed67`, `households` had a `seen_ms.p99` of 9,248 ms, against 235 ms with the same delays on strong lines. The scheduler in `link` saw only
messages. Handshakes, acknowledgments and repeats were made below it, in the node's QUIC, so on a thin line behind a router the bytes that it could not
see were the ones that filled the queue. The simulator ran a hand-written model of that QUIC, and so could not show what the real one did.

## What it is now

`link` owns QUIC. It drives `quinn-proto` without I/O, and asks it for a datagram only when the scheduler has given that session a turn. So every byte
passes one door, and the simulator runs the code that players run. [uplink.md](uplink.md) says how the pace is found, [duties.md](duties.md) what is
done with it, and [transport-in-the-simulator.md](transport-in-the-simulator.md) what real QUIC costs there.

Each datagram has a header of our own before QUIC's, with a session id and three clock readings.

- The id lets a session change its path, or go through a forwarder, without QUIC's knowing. A forwarder passes datagrams on unread.
- The readings time every exchange in one direction, which QUIC's round trips cannot. A queue on the way back is not ours.
- Messages that need no acknowledgment ride beside QUIC, under keys exported from its TLS session. QUIC acknowledges even its own unreliable frames.

## What went

| removed | since |
| --- | --- |
| The second cipher, which sealed forwarded messages from end to end | the session itself is now forwarded. |
| The second window above streams, with its pieces, receipts and reassembly | a stream sends only on its turn. |
| The imitation of a router behind `--max-upload` | the limit is simply a cap on the estimate. |
| Packet trains | they measured one path's jitter as much as our line. |
| The node's transport, and the simulator's model of it | there is one transport. |
| A throng's memory of its coordinator's best uplink, and its exemption from waiting for a recruit | a burst no longer spoils a reading, and one rule serves all sizes. |
| The root's own limit on children | a relay's will do. |

**It did not end smaller.** Without tests, the layer had 4,585 lines and 148 constants, and has about 4,700 and 122. It now holds what it used to leave to
`quinn`'s runtime, and the interface behind which the light model stands. Of the six sizes of crowd, [two are left](stalls.md#crowd-sizes).

## What failed on the way

- **A forwarder that sorted by class.** It let a session's later datagrams pass earlier ones, QUIC took that for loss, and the repeats filled the line.
  A forwarded session now keeps one class while it has anything waiting.
- **Dials before answers.** At the start of a world everybody dialled and nobody had room to answer: 1,005 slow actions, and 51 once all handshakes
  shared one lane.
- **Smaller handshakes.** QUIC pads a first flight to 1,200 bytes, and `quinn` does it inside the encryption, so it cannot be stripped.

## What it gives

[PERFORMANCE.md](../docs/PERFORMANCE.md) has the table, with its misses. `households` went from a p99 of 9,248 ms to 268. At 1,000 peers it is 252, against 242 with every uplink at 100 Mbit/s.

Worse homes, as `households` at 600 peers for four minutes, one seed:

| | `seen_ms` p50 / p99 | `saved_within_1s` | `needless_elections` |
| --- | --- | --- | --- |
| As given | 161 / 270 | 0.9998 | 0 |
| Half the lines at 2 Mbit/s or less, 1.5% loss, 12 ms of jitter, 1.5 s of queue | 200 / 415 | 0.997 | 36 |
| A tenth of the peers open, and 35% behind symmetric routers | 178 / 21,888 | 0.975 | 98 |
| Both | 259 / infinite | 0.61 | 1,463 |

## What is left

- The last two rows, the stalls under a line that turns bad, and a crowd's slow start were traced and mended later: see [stalls.md](stalls.md).
- A session takes about 23 KB, and each lookup opens one for each peer that it asks. A peer of a large world holds about 200.
