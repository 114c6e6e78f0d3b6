# Removing whole kinds of work from a peer

## The problem

In live `evening` the mean peer is to take 0.4 of `24302c33`'s processor time, and send 50 packets and sync 8 times a second, with `seen_ms` no worse.
**All three are missed.** This says what was removed, and what stands in the way.

## Where it goes

`perf` on 110 real peers with cells of 200 KB, for 20 s of play, on a busy machine without counters of instructions. Frame pointers, no LTO.

| share of the samples | |
| --- | --- |
| The kernel: waking 8, sending 5.5, reading 3 | 17% |
| The log: `anchor-last` 6.6, the commit 5.8, scrubbing 1.4 | 15% |
| Signatures: players' 3.8, changes of members 1.9, imports 1.6, signing 0.8 | 9% |
| The rest of the links | 9% |
| QUIC | 7% |
| The allocator | 7% |
| Replicas, feeds and the event loop, in which no function has 1.2% | the rest |

Datagrams were counted by what each carried, in the simulator with real QUIC, at 300 peers and seed 7501. Of 78 a second: receipts 12.6, nothing but an acknowledgment 12.4, appends 10,
their answers 9.3, pings and pongs 7.4, copying 4.2, drafts and batches 4.6, actions 1.9, handshakes 1.8, and lookups and routes 3.6.

## Packets

Simulated `evening` at 200 peers, 40 s, seed 7501, one run of each.

| | packets a second | `seen_ms` mean / p50 / p99 | kept |
| --- | --- | --- | --- |
| Only checkpoints' signatures and heartbeats' answers go unacknowledged | 65.6 | 75.1 / 76.0 / 112 | yes |
| And acknowledgments ride on unreliable messages, and the three slowest followers send only receipts that are foreseen to be of use | 60.0 | 74.8 / 75.8 / 112.5 | yes |
| And the same rule for the five prompt followers, with 3 ms to spare | 59.4 | 75.2 / 76.0 / 114 | no |
| The same with nothing to spare | 57.8 | 75.8 / 76.5 / 113.8 | no |

The two changes of the second row were not run apart. By the census, acknowledgments of appends and actions were 2.4 of 78 before, and next to none after. The rest is receipts, and the sessions that they needed.
The last two rows were switches in a build for the experiment, and were never committed. They leave a watcher no receipt to spare, for a gain of 1 to 3%.

quinn has no call that sends a delayed acknowledgment early. We fire its timer, when the next one is the one that a packet's arrival has set.

## Processor time

| change | its own share of the profile before, which bounds its gain |
| --- | --- |
| `anchor-last` is empty, and its note is written in place in a second file | 3.3% was writing and freeing its page |
| A signer's key is kept unpacked, and a signature's point is never unpacked | about 1.3% |
| A frame of the log is built in one buffer, and masked by words | under 1.7% |

None was timed by itself.

**A file must still be born at each commit.** Its time of birth is the only thing that `cp -a` cannot bring back and `chmod` does not change. We ruled these out by argument:

- A note once a second, or none while the counter is kept. Both miss a backup that the guard catches today.
- Renaming the file. Its name would then vanish under every backup of a running folder.
- Renewing it only once somebody has opened it. A snapshot of the volume opens nothing.

One case is new. A backup that lacks `anchor-last`, because it looked in the microseconds between two of them, brings back only the note, and that shows nothing. The anchor still catches it if it is five seconds old.

## Against `24302c33`

Live `evening` at 600 peers and 200 KB, alternately on a quiet machine of 32 cores, for 40 s after 50 s of warm-up, on seeds 7511 to 7513. No LTO. `3db885ad` has all of the above, and the voters' words, which `24302c33` has not.

| the mean peer | `24302c33` | `3db885ad` | target |
| --- | --- | --- | --- |
| percent of a core | 1.84, 1.72, 1.78 | 1.62, 1.77, 1.89 | 0.71 |
| the same at p99 | 5.3, 5.0, 5.3 | 4.7, 5.3, 5.3 | 2.6 |
| packets a second | 79.9, 79.0, 75.1 | 75.6, 76.0, 69.1 | 50 |
| syncs | 10.4, 10.7, 10.4 | 10.6, 10.9, 10.5 | 8 |
| wakes | 101, 100, 94 | 96, 96, 88 | |
| `seen_ms` p50 | 83.8, 83.3, 82.5 | 83.3, 82.5, 83.0 | |
| `seen_ms` p99 | 127, 123, 123 | 127, 120, 126 | |

**Processor time did not measurably change.** The runs differ by more than the builds do: the third had the fewest packets and the most time. The words cost the simulator 5%, which may be most of what was gained.

## What stands in the way

- **Syncs.** A peer's share is 1.27 entries a second, of which 0.96 have actions. Each is synced at once by the coordinator, four followers and a spare, which is 7.6. The slowest three add 1.5, and checkpoints and changes 0.8.
  Even if all of those rode on other writes, a real peer's anchors and chunks would keep it over 8. Without the spare, by our reckoning 0.8% of actions would wait for a lost packet, which is the p99.
- **Packets.** The same entries make 16 appends and answers, and 13 receipts, drafts and batches. Pings are 7, and fewer have [cost `worldwide`'s failover](peer-cost.md#fewer-ticks-and-pings). That is 36 before any lookup, copy or action.
- **Time.** A wake costs about 180 µs in all, and the profile has no part whose removal would give a fifth. So 0.4 needs under 40 wakes a second, and thus smaller groups or no receipts.

Not built: a drafted batch that asks for no acknowledgment, with a request from the watcher if it stays away (1.5 packets), and a rival to QUIC, which is 7% of the time.

## Wrong guesses

- **"Acknowledgments are mostly of batches."** Those were 1.7 of 12.4. The rest came from a dozen kinds of message.
- **"Signatures are checked twice."** The cache of proven claims already stops that. What is left is nine voters who each check once.
- **Two stories of the links "flipped" with the acknowledgments.** Each failed on a third of other seeds with or without the change: [750 and 751](bug-750-two-lucky-stories.md).

## The compiler's settings

A peer wakes with cold caches, and its program has 36 MB of code and tables. So we guessed that smaller or better laid out code would gain much. It does not.
Four worlds of 130 real peers ran at the same moment on a quiet machine, on each of four seeds, for 25 s of `evening`. Their packets differ by chance, so this is the mean peer's time for each packet that it sent.

| build | size | µs a packet, by seed | against the first | built in, with four at once |
| --- | --- | --- | --- | --- |
| Thin LTO, as shipped | 36 MB | 220, 207, 232, 219 | | 222 s |
| Fat LTO and one unit of code | 28 MB | 209, 201, 219, 207 | 0.95 | 610 s |
| The same, optimised for size but for the ciphers | 19 MB | 216, 212, 228, 217 | 0.99 | 440 s |
| The first, with glibc's huge pages for the heap | | 217, 206, 227, 214 | 0.98, and 0.9 MB more | |

None was kept: 5% does not pay for a release build of ten minutes. A build guided by a profile was tried too, but that trial produced no program, and we did not find out why.
