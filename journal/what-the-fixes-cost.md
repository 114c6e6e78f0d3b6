# What the bug fixes cost

One run of `cargo xtask gate` at `b89c892`, which has the fixes up to bug 122, beside the results that were kept at `5e2ff0f`. That is older than the review's `ac880b5`, so the
differences are not all the fixes', and each figure is one seed. The gate passed: no violation, 149 lines held, and 7 missed. Misses are in bold.

| run | figure | limit | `5e2ff0f` | `b89c892` |
| --- | --- | --- | --- | --- |
| `evening` | `seen_ms.p99` | 250 | 178 | 180 |
| | `failover_ms.p99` | 2,000 | 1,481 | 1,497 |
| | `join_ms.p99` | 5,000 | 1,356 | 1,792 |
| `households` | `join_ms.p99` | 5,000 | 1,901 | 2,559 |
| | `repair_s.p99` | 60 | 24 | 39 |
| `home-routers` | `repair_s.p99` | 60 | 18 | 32 |
| `shared-line` | `repair_s.p99` | 90 | 28 | 45 |
| | `stalled_players` | 0.05 | **0.066** | **0.051** |
| `peak` | `crowd_seen_ms.p99` | 300 | 198 | 264 |
| `mayhem` | `seen_ms.p99` | | 2,368 | 3,704 |
| `household-festival` | `cross_ms.p99` | 2,500 | **5,600** | **8,256** |
| | `saved_within_1s` | 0.997 | **0.9958** | **0.9966** |
| `own/growth` | `cross_ms.p99` | 1,500 | **2,600** | **2,112** |
| | `join_ms.p99` | 5,000 | **5,280** | **6,592** |
| | `saved_within_1s` | 0.998 | **0.9971** | **0.9972** |
| `own/reshaping` | `repair_s.p99` | 30 | none kept | **75** |

Ordinary play is as quick as it was. Joins and repairs are slower, which we have not traced. Each bug's own entry has what its fix costs in waits and formats.

## With the fixes up to bug 193

A second run, at `51892da`. It had no violation, 149 lines held and 7 were missed. **The gate fails on one of those,** since it held in the kept result: the slowest of 28 failovers in `households` took 28 ms too long.

| run | figure | limit | `5e2ff0f` | `51892da` |
| --- | --- | --- | --- | --- |
| `evening` | `seen_ms.p99` | 250 | 178 | 179 |
| | `failover_ms.p99` | 2,000 | 1,481 | 1,387 |
| | `join_ms.p99` | 5,000 | 1,356 | 2,004 |
| `households` | `failover_ms.p99` | 2,500 | 2,097 | **2,528** |
| | `join_ms.p99` | 5,000 | 1,901 | 2,817 |
| | `repair_s.p99` | 60 | 24 | 44 |
| `home-routers` | `repair_s.p99` | 60 | 18 | 33 |
| `shared-line` | `repair_s.p99` | 90 | 28 | 48 |
| | `stalled_players` | 0.05 | **0.066** | **0.077** |
| `peak` | `crowd_seen_ms.p99` | 300 | 198 | 204 |
| `mayhem` | `seen_ms.p99` | | 2,368 | 3,056 |
| `household-festival` | `cross_ms.p99` | 2,500 | **5,600** | **3,672** |
| `own/growth` | `cross_ms.p99` | 1,500 | **2,600** | **3,312** |
| | `join_ms.p99` | 5,000 | **5,280** | **7,216** |
| | `saved_within_1s` | 0.998 | **0.9971** | **0.9971** |
| `own/reshaping` | `repair_s.p99` | 30 | none kept | **79** |

## Live, under faults

At `f5ee192`, `mayhem`, `split`, `outage` and `half-connected` each ran once on 200 real processes, with cells of 200 KB. They had some 450,000 actions between them, no violation and no cell frozen at the end, and each met
every line. All four ran at once on a machine that was busy with other work too, so their other figures say little.
