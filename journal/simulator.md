# The simulator

**The problem.** Run the real peer 40,000 times over, at about 4.5 million packets a simulated second, in at most 3 wall seconds for each and
64 GB, so that a seed repeats whatever the number of threads. And run a world of 20 fast enough to do it 100,000 times.

All figures are from one 32-core virtual machine that others were using hard (load 20 to 140). So we compare processor seconds, which
repeated within about 8%, and not wall seconds, which varied threefold.

## The shape

- **Conservative windows.** No packet arrives sooner than the least delay between two homes, 6 ms by default, so for that long every host can
  run alone. We did not build optimistic execution: it needs a peer that can be copied and rolled back.
- **No order comes from a thread.** A host takes datagrams by (time, sender, sender's serial), and draws only from generators keyed by the seed and
  its own number. Shards and threads then decide nothing. A test runs every kind of event on 1, 2 and 5 threads and compares digests.
- **The schedule is drawn by hash, not in sequence.** One more fault does not change who leaves next. That lets machines agree without
  talking, and lets the swarm take an event out of a scenario without changing the others' victims.
- **QUIC is modelled from a trace of the node's**, not from the RFC. Our first model, from the RFC and the library notes, was wrong in four ways:
  a header of 26 bytes (22), a dial that lasts 15 s (3 s, with doubled flights), a close on exit (none), and a probe timeout that sends the data
  again. quinn sends two empty probes, so a lone lost message is a whole round trip later than we had it. That is the tail that the main number measures.

## Time

Before the peer existed we measured the shell around a stand-in that sends 117 packets a second: 40,000 peers for 8 simulated seconds, on 16 threads.

| | processor seconds | times a host was woken | digest |
| --- | --- | --- | --- |
| A heap of datagrams and a heap of lazy timers in each host (b83ea49) | 205 | 126 million | 01a6c8f2 |
| Datagrams filed by window in each shard; timers only for connections that await something | 178, 166 | 102 million | the same |

We had guessed well under a microsecond a packet, and it is about 4.5. The profile has no peak, only functions that touch memory for the first
time in a window. At 200 peers, where all fits in the cache, a wake-up took 0.4 µs against 1.6 µs at 40,000. Keeping a connection's one
datagram in flight inside it made no difference that we could measure (169 s), and saved 7% of the memory. Without huge pages, 2,000 real peers took 23% longer.

With the real peer, `evening`'s population:

| peers | simulated | processor s for each simulated s | wall s for each | peak memory |
| --- | --- | --- | --- | --- |
| 20 | 240 s | 0.005 | 0.005 | |
| 400 | 240 s | 0.34 | 0.34, one thread | 0.72 GB |
| 4,000 | 300 s, of which 120 s settling | 4.2 | 0.80, 14 threads, load 60-70 | 7.6 GB |
| 40,000 | the first 20 s | 85, with setting up and the audit | 4.4, load 45-80 | 60 GB |

At 40,000 the simulator's own functions are about a fifth of the profile, the allocator and page faults another fifth, and the judge took 0.13 s
of the 4.4. 85 processor seconds over 32 cores would be 2.7 s, but we have **not measured** it on an idle machine, nor run `evening` to its end at that size.

Threads do not help a small world: 200 stand-ins took 12 s on one thread and 18 s on seven. The swarm therefore gives each run a core, and
does a run in 0.7 processor seconds.

## Memory is the limit that we miss

A peer levels off at 1.8-1.9 MB, which is **about 75 GB** at 40,000. We had expected the simulator's disks to dominate. A heap profile put
them under a fifth; most is the peer's own logs, `raft` nodes and chunk tables. 400 peers for 240 s, peak:

| | MB |
| --- | --- |
| At first | 832 |
| A shelf's records in a sorted list, not a tree; a stand-in page in 12 bytes, not 36 | 767 |
| And a log entry's rare change of members boxed | 720 |
| Tried, not kept: a checkpoint after 8 KB of log, not 24, and 32 entries kept, not 128 | 636 |

The last is a real trade-off of the peer's, more checkpoints and more images for slow members, and should not be made to suit a simulator.

We later took a checkpoint after 10 KB and 24 entries kept, once a coordinator kept more for whoever was behind (664 MB). The
whole of `evening` at 40,000 peers then took **2.47 wall seconds for each simulated one**, on 26 threads of a machine that other
work was using, and peaked at **88 GB**. It was at 67 GB after 100 s and grew through the run, so the extrapolation from 400 peers was
too low. We have not found out what grows. Unloading the `raft` nodes of sleeping followers would save about a tenth.

## What the swarm can and cannot find

With each bug planted, of 40 runs the checker convicted 16 for acknowledging before a majority, 15 for skipping the fsync, 36 for aborting after
departure and 40 for forgetting actions at a border. It convicted **none** for accepting a deposed coordinator, serving a lagging view, voting from an
empty disk or trusting an old one: those need three or four faults in one order on the right peers. Stories of a dozen lines catch each
(`crates/lab/sim/tests/planted.rs`). So a green swarm says little about those four, and the stories and the models must carry them.

Our first draw let a `login` be undone, which took a third of a world away at once. In 23 of 600 runs a cell was then rightly beyond recovery, and
only safety was tested. With at most four peers lost to events it is 22 of 3,000.
