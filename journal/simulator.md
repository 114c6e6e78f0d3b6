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
- **QUIC was modelled from a trace of the node's**, not from the RFC, until [the real one came in](transport-in-the-simulator.md). Our first model, from the RFC and the library notes, was wrong in four ways:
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

## Trying to halve it

We owed 100,000 runs of the swarm and twenty at 40,000 peers, and wanted each to cost half. **We got 1.3 to 1.4 times, and 1.5 to 1.6 with
`crates/lab/tune.sh`.** The machine's load was 60 to 180, and one binary's time varied by 15% from minute to minute, so we ran rivals at the
same time on the same six cores where they fitted. Each change left the digests of four scenarios as they were. The machine has no counters, so profiles are by the clock.

| | 48 runs of the swarm, processor s | 6,000 peers for 46 s on 6 threads, processor s | and wall s for each simulated s |
| --- | --- | --- | --- |
| Before (25023e3) | 26.8 | 359 | 1.34 |
| After (9879f34) | 20.8 | 254 | 0.97 |
| And laid out by a profile | 16.8 | 231 | 0.89 |

The large runs were made one after another, while the load fell from 180 to 80. Side by side, 2,000 peers for their first 20 s took 57, 49 and 45.
The peer changed between those commits too: it sends fewer packets, and saves memory at some cost in time. We have **not measured** 40,000 peers or 32 threads again.

What each step gave, against the one before it:

| | the swarm | a large world |
| --- | --- | --- |
| A signature is checked once in a process; a list of the few peers that are not well; encoding in one pass | 28% | 3% |
| Prefetching hosts, connections and links eight hosts at a time; short packets carried without pointers; a thread keeps its shards | none | 11 to 18% |
| A detour's key by the Edwards form; connections' timers; not asking 70 times whether a world is mended | 5% | 2% |
| Prefetching replicas and shelves; guessing where a chunk stands in its list | none | 6% |
| The allocator seldom tidies, and gives nothing back (6,000 peers; the same peak memory) | none | 12% of wall time |
| Not kept: fat LTO and one codegen unit, for a build of 6 minutes and not 1 | -3 to 7% | 5% |
| Not kept: jemalloc, tcmalloc, glibc's allocator | within 2%, 2%, 11% worse | within noise, not tried, 27% worse |

Our wrong guesses:

- **"Huge pages are off."** 98% of the heap was in them already.
- **"The judge and the director hold the threads up."** At 12,000 peers the main thread ran alone for 1% of the wall time. The worse waits were for
  one thread that had met a page fault, or whose allocator had chosen to walk its whole heap.
- **"Many wake-ups do nothing."** Of about 50 timers a peer-second, 9 send nothing, and half of those are finished writes and chores.
- **"It is all waiting for memory, so prefetching will halve it."** A miss here takes 170 ns, and sixteen together 13 ns each. But we fetch
  whole structures to use part of them, and most misses are deep in a replica, behind a message that has yet to be decoded. The prefetching is itself a tenth of the profile.

No function of the peer's is now above 3% by itself. The next halving must come from doing less, not from doing it faster.

### Signatures

At thousands of peers they had been measured at 31% of the time, since the shared cache of 4,096 proofs no longer held them. A run without liars or a script now signs with a stand-in of the same size.
The others sign for real, and note each signature as proven when it is made, in a cache of 131,072. The report's `lab.signatures_modelled` says which.

| `worldwide`, 150 peers for their first 18 s, dev profile, side by side at a load of 60 | processor s | digest |
| --- | --- | --- |
| Before | 39.1 | 1fbc4c72 |
| Real, and remembered | 39.0 | the same |
| The stand-in | 34.6 | the same |

That is one run each, and the middle row should have gained a few percent. We did not run a large world.

**Wrong guess: that the tests would gain a third too.** Signatures were 7% of the crowd's stories and of the hour of churn, 9% of 400 peers and 12% of the swarm. In all four the rest is flat: `link` 11 to 19%,
`peer` 9 to 10%, the allocator 7 to 10%, quinn 7 to 10% where it runs, copying 5%, encoding 4 to 7%. The allocator's hottest instruction waits for a cold free block.
On that machine a peer's second cost about 5.5 ms at 160 peers, and 13 ms in a cold start, which wakes a host 890 times a second. So **2 ms is not shown,** and must come from peers that do less.
We did not change the dev profile, since every variant costs a whole build.

### Threads that stay awake

A day at 1,000 peers would not finish in three hours on nine threads, which were only 64% busy. A window there lasts under a millisecond, and the pool's threads
fell asleep after each and woke each other in a chain. They now wait by yielding (`gang.rs`, 1587f5b). The same 210 simulated seconds took 0.073 wall seconds each
and not 0.100, with the same digest, in one run each. We had blamed memory for all of it. Even so that day slowed from 11 simulated seconds a second to 7, with a third of
the time spent waiting for the slowest shard, and we stopped it after 14 hours. Shards are now smaller, which we have not timed.

### What the packets are for

`evening`'s population at 1,500 peers, for 20 s after 40, at 2bf712b. Each is counted by the first thing in it, a second:

| | the mean peer | of those, only QUIC's acknowledgment | the middle fifth of peers | of those, the same |
| --- | --- | --- | --- | --- |
| Entries, and the answers to them | 35.3 | 10.3 | 18.3 | 1.1 |
| Copying chunks, and other long messages | 22.7 | 4.9 | 0.2 | 0.1 |
| Pings and pongs | 11.8 | 3.8 | 11.5 | 3.7 |
| Events | 8.7 | 3.2 | 4.0 | 3.9 |
| Actions | 3.0 | 1.0 | 2.1 | 0 |
| Handshakes | 2.6 | 0.3 | 1.9 | 0.2 |
| Lookups | 2.5 | 0.8 | 1.1 | 0.2 |

All else is about 3 for the mean peer and 1 for the middle. A few well-placed peers coordinate nearly everything, so the mean is twice the median.
More than a quarter of all packets only acknowledged. A longer delay cannot be asked of quinn, which caps it at the round trip, and would slow the repair of a
loss. Probes and everyday replication have since gone beside QUIC, where nothing acknowledges them (00bcc46).

## Memory was the limit that we missed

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
too low. [memory.md](memory.md) says what grew, and what we did about it. It now takes
**2.0 wall seconds** on 23 threads of a full machine, 38,000 core-seconds in all, and 63 GB.

A storm of repairs costs several times as much as an evening. `split` at 4,000 peers took 4,100 core-seconds and `outage` 2,500. A quarter
of such a storm had been one loop, in which a recruit looked up every missing chunk of every copy whenever one arrived (`4bf3cc0`).

## What the swarm can and cannot find

With each bug planted, of 40 runs the checker convicted 16 for acknowledging before a majority, 15 for skipping the fsync, 36 for aborting after
departure and 40 for forgetting actions at a border. It convicted **none** for accepting a deposed coordinator, serving a lagging view, voting from an
empty disk or trusting an old one: those need three or four faults in one order on the right peers. Stories of a dozen lines catch each
(`crates/lab/sim/tests/planted.rs`). So a green swarm says little about those four, and the stories and the models must carry them.

Our first draw let a `login` be undone, which took a third of a world away at once. In 23 of 600 runs a cell was then rightly beyond recovery, and
only safety was tested. With at most four peers lost to events it is 22 of 3,000.
