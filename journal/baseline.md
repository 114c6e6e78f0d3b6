# The baseline: `f0119a7`

The last commit before any work on speed. Later versions are measured against it. It already proposes on arrival, hands
each cell to its best placed member and has relays, since those are the design. It does not send anything twice, and has
no budget for a crowd.

## Simulated

Seed 1, and the scenarios' own durations but for `festival`, which was cut to two minutes.

| scenario | peers | `seen_ms` p50 / p99 / p999 | `cross_ms` p99 | `failover_ms` p99 | `repair_s` p99 | violations | lines missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `calm` | 400 | 128 / 182 / 285 | 460 | - | - | 0 | none |
| `evening` | 400 | 130 / 179 / 293 | 496 | 1,494 | 18.6 | 0 | none |
| `storm` | 400 | 130 / 178 / 311 | 505 | 1,496 | 35.5 | 0 | none |
| `split` | 200 | 136 / inf / inf | inf | 1,506 | 120 | 0 | none |
| `festival` | 400, 200 KB | 136 / inf / inf | inf | 2,672 | 4.39 | 0 | `cross_ms.p99` inf (max 1500); `crowd_seen_ms.p99` inf (max 300); `needless_elections` 12 (max 0); `others_seen_ms.p99` inf (max 280); `saved_within_1s` 0.7836 (min 0.995); `seen_by_all_ms.p99` inf (max 1000); `ticks_per_s.p01` 0 (min 9.5) |

The miss is the festival, which collapses within seconds: see `crowds.md`. In `split` and `outage` a p99 of infinity is
expected, since refused actions count as infinitely slow. The baseline was not run at 40,000 peers.

## Live

`evening` on 200 real processes with cells of 2 MB, 150 s timed, on a quiet machine with 32 cores. Three runs:

| `seen_ms` p50 | p99 | p999 | `cross_ms.p99` | `failover_ms.p99` | `repair_s.p99` | CPU p50 | memory p50 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 136.5 | 182.5 | 303 | 482 | 1,300 | 18.3 | 1.43% | 4.6 MB |
| 137.0 | 188.0 | 335 | 594 | 1,353 | 19.3 | 1.57% | 4.6 MB |
| 137.0 | 185.0 | 333 | 524 | 1,256 | 18.4 | 1.54% | 4.6 MB |

None had a violation or missed a line.
