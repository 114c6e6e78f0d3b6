# The first rung: 2,000 peers on machines that fail

**The question.** What does a peer cost on such a machine, and do the new commit paths survive real power cuts?

One machine cannot answer it. It has no tunnels between machines, which cost processor time, and it cannot lose power. Beside it: how long does one such
machine take to write its share of the full world, which is 14 GB?

**Half of it is answered.** The cost was measured, with the programs of `d07ecc7`. The lab for failing machines was built and tried on one machine only.
**No real power cut has been run.**

**The next run** is the same world on the same 20 machines, the fewest that carried it. One machine is cut off, one paused and one loses power. Then all lose power, and then one is lost for good.
Is anything lost that was acknowledged? And does every cell now answer a stranger? A world that fits one machine hides that, since too few in it are strangers.

## A lab that outlasts its machine

[docs/LIVE.md](../docs/LIVE.md#machines-that-fail) says what it does. Only one design was built.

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

The part is now written before the folders are removed, which saves 50 core-hours. Trace the unanswered audits first: they alone would miss `frozen.cells_ever`.
