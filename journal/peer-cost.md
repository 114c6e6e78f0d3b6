# What a peer costs, and why starving it made it cost more

## The problem

One 32-core machine must hold 1,200 real peers. The first try, `evening --cell-kb 200`, never got going: the median peer
sent 316 packets a second, there were 25,918 needless elections, the emulator dropped 27 of 66 million datagrams, and a
real fsync took 393 ms at the median. So there were two questions: where a peer's CPU goes, and why overload feeds itself.

Every live figure below is from a machine that was busy with other work, with the folders in memory and without LTO.
`cpu_percent` moved by 40% between runs with that load, so **only two builds that ran at the same moment are compared.** Each
pair was run once.

## Where it goes

The profile is flat: outside the kernel no function has 3%. A peer wakes about a hundred times a second with cold caches, and pays for
each wake and for each library that the wake passes through. Of the time in its own binary, QUIC and its cryptography had
40%, the async runtime 16%, and the links, groups, Raft, game and the rest of the core 22%.

Datagrams that the mean peer sends in a second of the evening, counted in the simulator by what leads each:

| | before, 400 peers | before, 1,200 | after, 200 |
| --- | --- | --- | --- |
| Nothing but an acknowledgment | **21.7** | 21.4 | **7.8** |
| Appends and their answers | 26.1 | 24.9 | 26.5 |
| Pings and pongs | 8.2 | 8.3 | 7.7 |
| Actions, events and their echoes | 6.4 | 7.1 | 5.7 |
| Copying | 3.3 | 2.2 | 3.1 |
| First flights of handshakes | 1.6 | 1.7 | 1.2 |
| The overlay | 1.5 | 1.4 | 1.5 |

It also asks for 15 syncs a second, and dials 0.5 times, four fifths of those for the overlay.

## What was tried

| change | peers | `cpu_percent.p50` | `memory_mb.p50` | all packets | kept |
| --- | --- | --- | --- | --- | --- |
| Postcards (`00bcc46`) | 80 | 0.89 to **0.69** | 3.7 to 3.8 | 183,881 to 150,921 | yes |
| The peer's own thread on `mio` (`24bdaa4`) | 70 | 0.77 to **0.70** | 3.8 to 4.1 | the same | yes |
| mimalloc (`4c3ba6e`) | 60 | 0.64 to 0.62 | 4.0 to **21.1** | the same | no |

**Postcards.** QUIC acknowledges even its datagrams, so an append and its answer were three packets. Probes now go beside
the connection, under keys exported from its TLS session (`node/src/transport/postcard.rs`). So do short appends and their
answers, in a group of seven or more and on a link that shows no loss: a majority does not wait for the unlucky member, and
Raft mends it. Simulated at 400 peers for 60 s:

| | `seen_ms` p50 / p99 / p999 | `cross_ms.p99` | `failover_ms.p99` | `packets_per_s` p50 / p99 |
| --- | --- | --- | --- | --- |
| before | 128 / 183 / 211 | 507 | 1,317 | 45.9 / 347 |
| after | 128 / 178 / 194 | 469 | 1,293 | 41.4 / 273 |

The median peer gains least, because it is coordinators that acknowledged. The simulator still agrees with real peers: at 80,
43.8 packets a second against 46.2, and an `uplink_share.p50` of 0.0040 against 0.0043.

QUIC's own extension for fewer acknowledgments was read and not built. quinn caps the delay at one round trip, a cell's next
entry comes about ten round trips later, and the delay would be added to every recovery from a loss.

## Starving

Two worlds of 80 real peers, the old build and a new one, were pinned together to one core for at least 40 s, and then to four.

| the new build | needless elections, old / new | `seen_ms.p99` in the last 10 s, old / new |
| --- | --- | --- |
| Links wait longer by what either end has lost to waiting for a processor | 278 / **725** | inf / 1,604 |
| **Groups' timeouts too, and no handover for speed meanwhile** | 338 / **12** | 3,336 / 1,092 |

In the second pair the repair backlog at the end was 63 against 23. While a world is starved its actions are still
seconds late or refused: the change only stops it from making more work. A healthy peer loses no time, so nothing changes
there. The price is that a starved peer's real death takes up to about nine seconds to notice, and that a member who has just
been paused slows its groups' elections for a few seconds.

## Wrong guesses

- **"It is the allocator and the handshakes."** They led the profile of the overloaded machine, where they were a symptom. In a
  healthy world signatures and key exchanges are about 3% of the binary's time.
- **"A slow peer need only distrust its own timeouts."** That alone, at 120 peers on one core, gave 177 needless elections
  where the old build had 127. A fair scheduler keeps the busy peers waiting and not the idle ones, so we think that the accusers
  are punctual. A peer now tells its partners how late it is.
- **"Starved peers take each other for dead."** They seldom did: about 100 verdicts in a run, real deaths included. The elections
  came from coordinators who resigned after 4 s without a commit, and from candidates who deposed each other because a
  campaign outlasted its half second.
- **"Late answers may teach the round trip."** A world that had been starved then stayed slow to notice a death: 15 s
  later, half of the partners missed one for over 2 s. Lateness is now taken off each sample.

## 1,200 peers, afterwards

The same command as at the top, on a real disk, at `31406eb`: `seen_ms.p99` 190, no violation and no needless election. The median peer
took 0.89% of a core, and the machine was about 55% busy. Starting them all at once still saturates it for a minute, and it now comes
out of that by itself. The disk is the limit: a real fsync took 41 ms at p99, the lab says not to trust the timings, and
`failover_ms.p99` was 2,231.

1,200 peers need some twenty cores, not twelve. The mean peer costs more than the median one, and the lab's links and bots cost a
third as much again. Pinned to fourteen, five worlds of 1,200 peers in all never got going.

## A quiet cell

[Receipts](three-trips.md) and groups near their players had added 40 to 85% to a peer's packets. These took some back:

- A quiet cell's ticks, and the renewals of leases, ask for no acknowledgment. The next makes up for a lost one.
- Events that have gone ahead in a draft get no second copy, unless the way is lossy.
- A replica's timer is moved when it is put off. It used to be left to fire, which woke the process in vain.
- One read takes two datagrams, which spares the read that finds the socket empty. The log is scrubbed in long reads, and the rollback guard is kept with one call.

Three fresh seeds, simulated alternately with and without. The runs with them also had [shorter crossings](shorter-crossings.md#voters-answer-the-traveller), which add packets, and the slower pings below.
The parts were not measured apart, and the last two items not at all, since they save only processor time.

| | packets a second, before | after | `seen_ms.p99` before | after |
| --- | --- | --- | --- | --- |
| `evening`, 1,000 peers | 76, 75, 76 | 72, 71, 71 | 116, 117, 117 | 117, 120, 115 |
| `households`, 1,000 | 105, 100, 108 | 98, 95, 100 | 167, 159, 167 | 163, 158, 168 |
| `worldwide`, 2,000 | 99, 98, 104 | 95, 92, 99 | 278, 275, 288 | **283, 281, 290** |

So a twentieth of the packets may cost `worldwide` 2 to 6 ms, which is less than its seeds differ by. The target of 40 packets is far off: it needs fewer entries that are not actions.

| tried and undone | why |
| --- | --- |
| With many partners, ping each as seldom as every 5 s (dc33102f) | `worldwide`'s median failover went from 620, 612 and 648 ms to 754, 660 and 670. We blame this change, but did not run it alone. |
| No receipts from the voters that get their entries in batches (119ea5b0) | The slowest voters are sometimes those nearest the watcher. |
| Move a group for a small gain only after a long visit (8cff68cf) | It saved no copies. |

## What the mean peer sends

Counted in the simulator with real QUIC: `evening` at 200 peers and 200 KB, from 90 to 110 s, seed 7020. It sent 63 datagrams a second, and synced 12.2 times.

| datagrams a second | |
| --- | --- |
| Appends, and their answers | 9.7 and 9.9. Some 1.5 entries go to five followers each, and the rest are the other three's batches. |
| Receipts | 9.1 |
| Pings and pongs | 11.4 with partners, and 2.0 with strangers |
| Nothing but QUIC's acknowledgment | 6.7 |
| Actions with their copies, drafts, batches | 1.7, 1.6, 2.0 |
| Bandwidth probes, handshakes, the overlay | 1.4, 1.2, 1.3 |
| Checkpoints, routes, heartbeats, notices of vitals | 1.0, 0.9, 0.8, 0.8 |

No one item is large. By our reckoning 40 needs all of these, none of which is built: no entry for a mere tick (4 to 6 fewer, and 2 to 3 syncs), batches every eight entries (4), followers who answer the coordinator late
when they have sent receipts (5), no acknowledgments of actions and batches (2), and half the pings (5). The last three may each cost the tail.

## Fewer ticks and pings

The same census, and runs of `evening` at 200 peers for a minute, one seed each. A report's mean is some eight packets above the census, since it includes the first minute, in which peers measure their lines and find their places.

| change | packets a second | syncs | `seen_ms.p99` | kept |
| --- | --- | --- | --- | --- |
| None | 72 (census 68) | 12.3 | 115 | |
| A quiet cell commits every two seconds, and its slowest followers get a batch every four | 68 | 9.9 | 118 | yes |
| And a batch whose draft has gone ahead asks for no acknowledgment | 66 | | 114 | no |
| And each of 34 partners is pinged every ten seconds, not three | census 54 | | 113 | at seven |

**Why not leave the tick out of the log altogether?** That was the lead, and we designed it first. But the player's peer uses ticks as its proof that the cell still commits, and a tick that no majority holds can be
taken back by the next coordinator. A lease on ticks would make the clock jump at each handover. With one action a second at random, a gap of one second brings 0.58 idle entries for each action, one of two seconds 0.16, and one of three 0.05.
So two seconds gains three quarters of what there is, with no new mechanism. Three would leave no time for a failover before the stale mark.

**The unacknowledged batch** saves one packet in fifty. When both it and the draft are lost, which we reckon happens to one player in seventy in ten minutes, the watcher waits for the next entry. That is a stall, so we undid it.

**Pings.** With two coordinators crashed every four seconds, about 60 failovers each, at ten seconds against three: `evening` 449 / 1,166 ms against 450 / 994, and `worldwide` 732 / 1,481 against 678 / 1,413. `shared-line` did not change.
A player whose answer is late tells the standby, so pings only add the cases in which nobody has acted yet. We kept seven seconds, and three wherever a link is lossy, queued or forwarded.

**What is left of 54:** receipts 10.9, appends 8.0 and their answers 8.2, bare acknowledgments 6.0, pings with partners 3.8 and with watchers and other strangers 3.0, the overlay with its handshakes about 4.5, batches 2.1, actions 1.7,
drafts 1.6, checkpoints and their heartbeats 1.8, probes 1.4. The third trip that we saved costs 15 of them: receipts, drafts, and the sessions between voters and watchers. Without it a peer would send about 40.
We keep the trip, since `seen_ms` is the number. The one large saving left is for followers to answer only the watchers, but the coordinator's batch is what covers a lost receipt, and that is about one action in a hundred.
