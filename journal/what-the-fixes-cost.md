# What the bug fixes cost

One run of `cargo xtask gate` at `e3f4e3e`, which has the fixes up to bug 271, beside the results that were kept at `5e2ff0f`. That is older than the review's `ac880b5`, so the
differences are not all the fixes', and each figure is one seed. The gate passed: no violation, 149 lines held, and 7 missed. All misses are here, in bold.

| run | figure | limit | `5e2ff0f` | `e3f4e3e` |
| --- | --- | --- | --- | --- |
| `evening` | `seen_ms.p99` | 250 | 178 | 182 |
| | `failover_ms.p99` | 2,000 | 1,481 | 1,366 |
| | `join_ms.p99` | 5,000 | 1,356 | 1,732 |
| `households` | `failover_ms.p99` | 2,500 | 2,097 | 1,870 |
| | `join_ms.p99` | 5,000 | 1,901 | 2,521 |
| | `repair_s.p99` | 60 | 24 | 44 |
| `home-routers` | `repair_s.p99` | 60 | 18 | 31 |
| `shared-line` | `repair_s.p99` | 90 | 28 | 41 |
| | `stalled_players` | 0.05 | **0.066** | **0.063** |
| `peak` | `cross_ms.p99` | 1,500 | 1,128 | 1,022 |
| | `crowd_seen_ms.p99` | 300 | 198 | 202 |
| `mayhem` | `seen_ms.p99` |  | 2,368 | 2,432 |
| `household-festival` | `cross_ms.p99` | 2,500 | **5,600** | 2,288 |
| | `saved_within_1s` | 0.997 | **0.9958** | **0.9965** |
| `own/growth` | `cross_ms.p99` | 1,500 | **2,600** | **3,344** |
| | `join_ms.p99` | 5,000 | **5,280** | **7,328** |
| | `saved_within_1s` | 0.998 | **0.9971** | **0.9972** |
| `own/reshaping` | `repair_s.p99` | 30 | none kept | **76** |
| `own/day-and-night` | `final_seen_ms.p99` | 320 | none kept | **327** |

Ordinary play is as quick as it was. Joins and repairs are slower, which we have not traced. Each bug's own entry has what its fix costs in waits and formats.

A later run, at `0bbb295`, passed too, with 150 lines held. Its 6 misses are those above, with the same figures, but for `own/day-and-night`, which held.

Three earlier runs had no violation either. Those at `b89c892` and `aaec165` passed, with 7 and 6 misses. That at `51892da` failed, since the slowest of 28 failovers in `households` took 28 ms too long.

## Live, under faults

At `f5ee192`, `mayhem`, `split`, `outage` and `half-connected` each ran once on 200 real processes, with cells of 200 KB. They had some 450,000 actions between them, no violation and no cell frozen at the end, and each met
every line. All four ran at once on a machine that was busy with other work too, so their other figures say little.
