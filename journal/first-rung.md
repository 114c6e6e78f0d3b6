# The first rung: 2,000 peers on machines that fail

**The question.** What does a peer cost on such a machine, and do the new commit paths survive real power cuts?

One machine cannot answer it. It has no tunnels between machines, which cost processor time, and it cannot lose power. Beside it: how long does one such
machine take to write its share of the full world, which is 14 GB?

A second run asked: is anything lost that was acknowledged, and does every cell now answer a stranger? A world that fits one machine hides that, since too few in it are strangers.

**The answer.** A peer costs 2.2% of a core, and 5.8% as seen from outside with all that the lab adds. **Nothing was lost, and nothing diverged,** though every machine lost power at once.
All 10,000 cells then answered their first audit. But the machines did not keep up during the faults, and that run missed most of its lines for time. Each is one run.

## A lab that outlasts its machine

[docs/TESTING.md](../docs/TESTING.md#many-machines) says what it does. Only one design was built.

| choice | instead of | why |
| --- | --- | --- |
| Each request is written before it is sent, and each reply as it is read | The recording, a round at a time | That lacks the last second, whose acknowledgments are those at risk. And the event of an unrecorded action is a violation. |
| The next lab judges the transcript again | Saving the judge's state | That would be a second format for all that the judge knows. |
| Outages are observed | Declaring them | A cut strikes some time after it is ordered, and the checks allow 100 ms. Observed times were within 0.2 s of the orders. |
| A silent machine's cells are shared out | Auditing every cell twice | It costs nothing when no machine is lost. |

Nine "machines" on loopback had 36 peers with churn. One was cut off for 12 s, one paused for 10, and one killed for 8. Then all were killed for 6 s, and then one for good.
Each run was judged without that one's part, and again after a late lab had written it.

| planted while all were down | verdict |
| --- | --- |
| Nothing | No violation. All 72 cells were audited, and all 13 outages found. |
| Every log put back by 0.7 s | 18 violations, of which 9 are `lost_ack`. |
| Every file but the chunks put back by 0.7 s | **It passed.** No cell answered again, and on many machines a failed audit only counted as a frozen cell. |

So the last showed a hole in the checker, which is closed: the same parts now give 65 violations. In the second run the routing rule that was to cut one machine off cut all nine.
The labs reported that, and the coordinators' resignations bear them out. We did not find out why.

## What a peer costs

`worldwide` at 2,000 peers with cells of 200 KB, on 20 virtual machines of 8 cores, once ([report](../results/worldwide-live-2000-on-20-machines.json)).
The report names the lab's commit. **The peers' program was most likely older,** of about `f36eb094`: the copy at hand that evening turned out not to have been built again. The run with faults had a fresh one.
Such machines differ by up to a factor of two, and their traffic goes through tunnels that use their own cores.

| for each peer | % of a core |
| --- | --- |
| The peer, at 131 packets a second and 15.5 MB | 2.23 |
| The lab, before the mending below | 0.78 |
| The tunnels | 0.42 |
| All else on the machine | 0.48 |
| **Used, as the machine sees it** | **3.9** |
| Stolen by the host, beside that (0.2 to 1.8) | 0.65 |
| **As seen from outside:** the median machine was 70 to 76% busy, and the busiest 85% | **5.8** |

**Wrong guess: that 12 machines would do.** One that was tried alone had half of its time stolen, and could carry neither 167 peers nor 125 (`starved-live-167` and `starved-live-125` in `results/`).
Of the 20, two ran links 8 ms late at p99, and the rest under 5. None dropped a packet.

**The run had no violation, and missed seven lines.** `seen_ms` was 141 / 308, where 4,000 simulated peers give 129 / 280. The worst is not slowness:

- **Some cells that work could not be reached** ([why](hidden-peers-that-seemed-open.md)). Of 10,000 audits 963 got no answer in 12 s. Asked of another peer, 186 of those failed again, and 33 a third time.
  Those 33 count as frozen, and nothing in them was held to an audit. `join_ms.p99` was 43 s and `stalled_players` 7%, and 274 transfers were aborted.
- `removed_member_returned` was counted 224,048 times, beside 37,002 handovers. It is no rare path.

## The run with faults

The same world on 20 such machines, the fewest that carried it, with the programs of `9a4bb4d` ([report](../results/worldwide-live-2000-on-failing-machines.json)).
The power cuts dropped what had not been synced. Times are from the end of the warm-up, and each figure is that of its worst 10 s.

| at | fault | saved within 1 s | `ack_ms` p50 | packets a second, for each peer | 99% within 1 s again |
| --- | --- | --- | --- | --- | --- |
| 0 s | None | 99.9% | 160 | 118 | |
| 30 s | One machine is cut off for 25 s | 64% | 768 | 497 | Not before the next fault |
| 75 s | One is paused for 20 s | 87% | 384 | 371 | From 100 s |
| 115 s | One loses power for 24 s | 88% | 416 | 353 | From 130 s |
| 170 s | **All lose power,** for 17 to 22 s | 12% | | 455 | From 220 s |
| 300 s | One is lost for good | 77% | 576 | 464 | From 320 s |

- **597,050 actions were saved, with no violation.** No cell stayed frozen, no peer died, and all 22 outages were found. 84,136 restarted replicas were confirmed, and a better log was fetched 15,575 times.
- **No audit failed,** where 963 had. In the 30 s before the faults no action failed, against 64, and the steps' `cross_ms.p99` was 960 to 1,152, against 2,560 to 3,328. The programs differ by more than [that fix](hidden-peers-that-seemed-open.md).
- **It missed 13 of its 15 lines,** three of them for want of a figure: failovers and repairs need every machine's part. `seen_ms.p50` was 174, `join_ms.p99` 33 s and `saved_within_1s` 93.8%. The lines were not written for such faults.
- **The timings during faults are as much the machines' as the peers'.** From outside, the median machine was 64 to 67% busy before them and 75 to 86% during them, and the busiest 93%.
  After the general power cut, links ran 19 to 362 ms late at p99, and the machines dropped packets.
- The 12,366 unanswered actions all fell in the 40 s after power came back, but for one. In the one transcript that we read, such actions fell due before their player was back in play, and were never sent.
  Coming back took about 18 s at the median.

**What it does not show.** The lost machine's part went with it, so what its 100 players were told was not checked. The checks on many machines are [partly sampled](../docs/TESTING.md#the-checker).
These disks tear no block, and any sync saves all renames. And no bug was planted, so we have not seen this run catch a missing sync.

**Seen, and not traced:**

- Losing a twentieth of the peers makes the rest send four times their packets for ten seconds. They take about a minute to calm down.
- After the cut had healed, that machine's players were refused for `no_majority` for another 25 s: 422, 323, 155, 82 and 21 times in each 5 s.
- One of that machine's 49,746 timed requests, sent 14 s after the healing, never got a final outcome, though its player stayed for eight more minutes.

## The lab's own cost

In a profile the emulator's threads took 85% of the lab's time, and sleeping and waking alone 29%. Each of seven threads woke every 80 to 250 µs, mostly for one datagram or none.
Now one thread serves all shards every 400 µs, and calls another only when it falls behind. At 200 peers, alternately, on a machine with nine times more work than cores:

| % of a core for each peer | | | |
| --- | --- | --- | --- |
| Before | 0.42 | 0.44 | 0.52 |
| After | 0.23 | 0.24 | 0.28 |

That is 0.55 of what it was, and the aim was half. Sending on loopback was a third of the old profile, and stays. Links ran 0.35 ms late at p50 in the runs of 36 peers, and 0.27 to 0.31 in other runs before.

## What the second rung needs

| for `peak` on 250 machines | at 40,000 peers, 160 each | a machine has |
| --- | --- | --- |
| Cores, as seen from outside | **about 8** (estimated) | 8, of which 6 may be used |
| Memory | 3.3 GB while seeding and 1.9 after (measured), and 2.5 for the peers | 32 GB |
| Disk | 14.0 GB at the start (measured), and about 17 with repairs and logs | 24 GB free. The disk that can lose power has only 8 |
| Time to get ready | 57 s (measured), and 90 s to remove the folders | |
| A part | 355 to 423 KB in the run above. We guess 150 to 250 KB: the sample is a twelfth, and the timeline twice as long | 262 KB, in one fetch of 64 MiB |
| Time in all | 25 minutes, or 830 core-hours: 4.5 to start, 2 to seed, 17.5 to run and 1 to fetch | 850 core-hours |

**40,000 do not fit yet.** 75% from outside is 4.1 cores inside, of which 0.5 are not ours. That leaves 2.25% of a core for each peer, and it takes 3.1% with the mended lab and the tunnels.
So a peer must cost **1.4% at today's packets,** or 1.7% at 90 a second, where it costs 2.23. As it is, **about 28,000** fit. This takes `peak` to cost what `worldwide` does. Its median peer sent 130 packets a second on
older code, against 97 here, so it may well cost more.

    driftmoor-lab live scenarios/peak.toml --peers 28000 --out out --data-dir LARGE_DISK --hosts HOSTS --machine N --start-at NOW_PLUS_120
    driftmoor-lab check out     # with every part-N.bin, and nothing else, fetched

The part is now written before the folders are removed, which saves 50 core-hours. This leaves no room for faults: at 100 peers a machine, the loss of one machine in 20 overloaded the rest.
