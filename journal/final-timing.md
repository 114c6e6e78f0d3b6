# The final timing of `evening`

`d2fec3f1` and older commits, live, in turn on a quiet machine of 32 cores. Each ran under its own lab, built in release with thin LTO, on fresh seeds. The scenario is `evening` with `warmup = "50s"`:

    driftmoor-lab live evening.toml --peers 600 --cell-kb 200 --duration 40s --seed S --data-dir DIR_IN_MEMORY --out OUT

## Against `24302c33`

**The old commit's run on 9402 says nothing about it:** the machine's host took 65% of the processor away. It is shown, was not repeated, and is left out of every comparison. In the other five runs the host took under 0.4% of the timed part.

| seed | 9401 old | 9401 new | 9402 old (spoilt) | 9402 new | 9403 old | 9403 new |
| --- | --- | --- | --- | --- | --- | --- |
| percent of a core, mean | 1.64 | 1.24 | 2.67 | 1.45 | 1.43 | 1.27 |
| the same at p99 | 4.34 | 3.77 | 4.94 | 4.33 | 4.38 | 3.88 |
| packets a second, mean | 86.6 | 69.6 | 78.1 | 73.1 | 75.7 | 64.5 |
| syncs a second | 11.4 | 9.5 | 6.5 | 9.8 | 10.2 | 8.5 |
| memory, MB, mean / p99 | 9.0 / 13.7 | 6.3 / 9.1 | 8.5 / 12.7 | 6.6 / 20.7 | 9.1 / 13.5 | 6.2 / 9.0 |
| `seen_ms` p50 / p99 / p999 | 82.3 / 120 / 169 | 83.3 / 122 / 185 | 816 / 5,200 / never | 82.8 / 127 / 181 | 83.0 / 124 / 179 | 83.5 / 126 / 154 |
| `cross_ms` p50 / p99 (count) | 223 / 448 (739) | 217 / 464 (680) | 1,968 / never (696) | 225 / 436 (694) | 224 / 370 (699) | 224 / 389 (730) |
| `join_ms` | 746 / 1,022 (10) | 692 / 854 (10) | 2,584 / 11,160 (11) | 674 / 783 (10) | 663 (1) | 497 (1) |
| `failover_ms` | 505 / 536 (7) | 504 / 563 (10) | 17,730 / 23,510 (3) | 526 / 802 (8) | none | none |
| copied for each byte lost | 1.11 | 1.05 | 1.68 | 1.09 | 2.09 | 1.75 |
| violations | 0 | 0 | 0 | 0 | 0 | 0 |
| machine busy | 36% | 28% | 92% | 33% | 32% | 29% |
| `link_late_ms_p99` | 1.03 | 0.86 | 203 | 0.98 | 0.90 | 0.90 |
| the scenario's own lines | held | held | missed | held | missed | missed |

On 9403 both copied more than the scenario's 1.25 for each byte lost, in a run with only 48 repairs. A run with no failover also counts as missing that line.

**Better,** in both sound pairs: processor time by 24 and 12%, packets by 20 and 15%, syncs by 17 and 16%, memory by 30 and 32%, and the few joins.
**Worse,** in both: `seen_ms` by 0.5 to 1 ms at p50 and about 2 at p99, as [before](unhurried-work.md), and `cross_ms` by 16 to 19 ms at p99. The slowest failover of 9401 took 27 ms more. We did not look for the causes.

**None of the six lines of issue 69 for live `evening` holds.**

| | must | the worst of three | the best |
| --- | --- | --- | --- |
| The mean peer's processor time | 0.4 of the old, or 0.6% | 1.45% | 1.24%, which is 0.76 of its pair |
| The peer at p99 | half, or 2.1% | 4.33% | 3.77% |
| Packets a second | 50 | 73 | 65 |
| Syncs a second | 8 | 9.8 | 8.5 |
| `seen_ms` p50 / p99 | no worse | 83.5 / 127 | 82.8 / 122 |
| `cross_ms` p50 / p99 | 190 / 330 | 225 / 464 | 217 / 389 |

## Against the baseline, `f0119a7`

The same, but with `settle = "10s"` for both in place of 120 s, to save time. The settling comes after the timed part.
The baseline's report has no means, so peers are compared at p50. For both commits, syncs and packets carried are the lab's totals over 600 peers and 40 s.

| seed | 9411 old | 9411 new | 9412 old | 9412 new | 9413 old | 9413 new |
| --- | --- | --- | --- | --- | --- | --- |
| `seen_ms` p50 / p99 / p999 | 129 / 178 / 292 | 83.0 / 129 / 167 | 129 / 176 / 292 | 83.5 / 124 / 195 | 129 / 180 / 264 | 81.8 / 120 / 146 |
| `cross_ms` p50 / p99 (count) | 344 / 474 (776) | 222 / 340 (727) | 349 / 495 (748) | 219 / 382 (678) | 335 / 446 (774) | 216 / 325 (707) |
| `join_ms` | 642 / 858 (4) | 652 / 786 (4) | 666 / 954 (11) | 628 / 1,106 (11) | 784 / 804 (3) | 596 / 626 (3) |
| `failover_ms` | 1,284 / 1,462 (2) | 544 / 564 (2) | none | 479 (1) | none | 452 / 479 (2) |
| percent of a core, p50 / p99 | 0.96 / 3.58 | 1.06 / 4.17 | 1.01 / 3.74 | 1.07 / 3.97 | 0.96 / 3.43 | 0.90 / 3.14 |
| the same, mean | | 1.28 | | 1.30 | | 1.10 |
| packets a second, p50 / p99 | 41 / 363 | 46 / 399 | 47 / 336 | 50 / 392 | 41 / 338 | 42 / 298 |
| packets carried a second, for each peer | 67 | 66 | 73 | 71 | 66 | 60 |
| syncs a second | 14.2 | 9.1 | 14.8 | 9.7 | 14.1 | 8.6 |
| share of the uplink, p50 | 0.55% | 0.86% | 0.58% | 1.00% | 0.49% | 0.81% |
| memory, MB, p50 / p99 / p999 | 5.3 / 8.8 / 10 | 6.0 / 9.5 / 24 | 5.2 / 8.8 / 10 | 6.2 / 9.4 / 22 | 5.3 / 8.9 / 10 | 6.2 / 9.0 / 22 |
| copied for each byte lost | 1.31 | 1.53 | 1.00 | 1.10 | 1.00 | 1.22 |
| refusals, all `destination_unavailable` | 0 | 0 | 0 | 2 | 0 | 0 |
| violations | 0 | 0 | 0 | 0 | 0 | 0 |
| machine busy | 27% | 29% | 30% | 29% | 28% | 25% |
| `link_late_ms_p99` | 0.29 | 0.92 | 0.30 | 0.89 | 0.28 | 0.80 |
| the scenario's lines missed | copying | copying | no failover to time | none | no failover to time | none |

**Better,** in every pair: an action is seen 35% sooner at p50 and 28 to 34% at p99, a crossing takes 36% less at p50, and a peer syncs a third less. A failover takes under half the time, but only two of the baseline's were timed.
**No clear change:** processor time (worse in two pairs by 7 and 10% at p50, better in one by 6%), packets and joins. So a peer costs about what the baseline's did, and no fraction of it.
**Worse,** in every pair: the median peer sends 56 to 71% more bytes and takes 13 to 19% more memory, the largest takes twice the memory, and repairs copy more.

These three runs of `d2fec3f1` miss the lines of issue 69 too, but for `cross_ms` at p99 on 9413.

## Not measured

`driftmoor-compare` was not run [beside etcd](etcd.md), for want of time. Nor were the lines of issue 69 for `worldwide` timed here.
