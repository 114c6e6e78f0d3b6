# The transport and the log: what we took, and what we wrote

Measured on a shared 32-core Xeon VM with a load of 10 to 25, on ext4 without a journal. Consensus has its own entry.

## The log: a plain checksummed file, not raft-engine

The core asks for ordered, atomic batches of puts and range erasures, reads everything once at the start, and keeps it in
memory. After a crash it must get every acknowledged batch back. After *damage* it must get nothing, because a peer with
no records is safe and one with part of them may vote. The lab must also read a running peer's records from outside.

The plan was to use an engine unless a measurement forbade it, so both were built to that contract (`45b2ae5`,
`crates/store/examples/engines.rs`): 4,000 durable commits 5 ms apart over 45 shelves, 200 bytes each and 16 KB every
sixteenth, with old records erased.

| | raft-engine 0.4 | our log | ours, appending without zeros ahead |
| --- | --- | --- | --- |
| CPU a commit, one process (two runs) | 130, 130 µs | 122, 122 µs | 107, 120 µs |
| commit p50 / p99, one process (second run) | 0.28 / 2.9 ms | 0.28 / 2.9 ms | 0.21 / 3.7 ms |
| CPU a commit, the median of 40 processes | 122 µs | 107 µs | 122 µs |
| commit p50 / p99, that process | 0.49 / 4.3 ms | 0.45 / 3.6 ms | 0.55 / 5.0 ms |
| written to the device during that run | 1,623 MB | 1,562 MB | 1,573 MB |
| threads, with the caller's | 2 | 1, and one while compacting | the same |
| PSS at the end / peak resident | 4.6 / 6.1 MB | 3.6 / 10.5 MB | 3.6 / 10.4 MB |

Cost decides nothing: an fsync is an fsync. Damage does. Records found, of 100:

| | raft-engine, tolerant | raft-engine, strict | our log | wanted |
| --- | --- | --- | --- | --- |
| the last one torn, as by a crash | 99 | refuses to open | 99 | 99 |
| a bit flipped in the middle | **50, silently** | refuses to open | 0 | 0 |
| a bit flipped in the last one | **99, silently** | refuses to open | 0 | 0 |

Neither mode tells a crash from damage. The tolerant one turns a flipped bit into an old disk, and the restart rule is only
sure to survive one of those in a group. The strict one would have a peer throw its log away after an ordinary power cut,
which is when its neighbours do the same. So the log is ours, about 400 lines without its tests.

What makes the last row work is the *seal*: after each fsync, an empty frame is written behind the commit and not synced.
A sound frame anywhere behind an unsound one proves that the unsound one was once durable. It costs one 16-byte write.

A wrong guess: writing zeros ahead, so that an fsync changes no metadata, was expected to be a clear win. Alone it is
slower at the median, and `/proc/self/io` charges it 198 MB against 23 MB, which nearly got it removed. The device's own
counter shows no such difference, and with 40 processes it is a fifth faster, so it stayed. It was not measured on a file
system with a journal, where it should matter more.

The price is the peak: a compaction holds the live records about three times over for a moment.

## The transport: quinn-proto, driven by our own loop

A survey before the project (30 processes in a full mesh) gave quinn-proto 0.47% of a core and 30 KB a connection, against
0.72% and 50 KB for quinn and more for noq, iroh and libp2p. That was not repeated. Its other virtue showed at once: with
no I/O in it, the whole transport is tested in virtual time, restarts and loss included, in under a second.

As built (the example `transport_cost`, as of 8c2ed67; 1,000 connections, without system calls):

| | |
| --- | --- |
| answering a handshake | 249 µs |
| receiving a packet and answering it | 5.7 µs |
| one end of a connection | 21.5 KB |

The kernel and waking up cost far more than QUIC does. The whole binary, around a throwaway core that only echoed packets
and wrote ten batches a second, used 4.7% of a core for 606 datagrams out and 679 in each second over loopback, with three
threads and 7.9 MB resident. That is 36 µs a datagram.

On the wire, as UDP payload, traced in virtual time:

| | |
| --- | --- |
| a 40-byte message with an acknowledgment riding on it | 71 to 76 bytes |
| an acknowledgment alone, after 25 ms without a reply to ride on | 28 bytes |
| a handshake, the first message included | 3,709 bytes in 6 datagrams; the message leaves after one round trip |
| a dial that nobody answers | 8,400 bytes in 3 s |

**The world's secret costs nothing.** The obvious way is a first message with a MAC, which costs bytes and makes a second
state, "connected but not yet admitted". Instead each side signs the TLS transcript's hash *keyed by the secret*. A
finished handshake then proves key and invitation together, and no code can forget to check.

**No congestion control in QUIC.** The survey had Cubic moving 1.4 Mbit/s of a possible 10 at 1% loss, and no controller
that sees one connection can protect an uplink that thirty share. The core paces by delay, so QUIC gets a fixed 2 MB
window. The size is not for throughput: quinn's pacer allows bursts of 2 ms of window / round trip, and the 25 KB trains
that measure the uplink must leave unspread at 100 ms.

**A surprise: a lone lost packet costs a round trip more than the textbook says.** When quinn's probe timer fires it sends
empty probes, not the stream data, which goes again only once they are acknowledged. At a round trip of 60 ms a lost
message arrived after 196 ms instead of 30. Any later packet on the connection exposes the gap sooner. The transport has
no way to ask for the data earlier, so a cure belongs in the core: follow an urgent packet with another, or repeat it as a
datagram.

**Simultaneous dials.** "The newest connection wins" is right after a restart and wrong here: each side's newest is the
one that the *other* dialled, so the two would send on different connections for good, and no acknowledgment could ride on
a reply. The peer with the higher key therefore follows the other's choice.
