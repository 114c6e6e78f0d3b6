# Fresh seeds, scripts and the gate at `73ce476d`

| check | result |
| --- | --- |
| 1,200 large, 1,500 small and 200 thawing seeds, from 37,100,000 in each range | Three failed. Two are [540](bug-540-held-up-and-not-told.md). In 37100425 a cell did not recover, and a loss is not ruled out. It passes after the later fixes, which shows only that its course has changed. |
| The review's 115 runs of open bugs | 113 held. [334](bug-334-goodbyes-run-out.md#it-came-back) and [335](bug-335-newcomers-stop-a-world.md#it-came-back) had come back. |
| Its 62 of mended ones | 60 held. Two could not set their scenes. By reading, one posts a ninth unread letter, and one exports a key that its world needs, and both are now refused. |
| The audit | Six parts held, one of them with half of the peers on `1e4cb48e`. So did the trials, but for one that could not set its scene and has been mended. `single`, `overlap-thaws` and G20 were not run. |
| The gate | 28 of 48 runs ended in the time that there was, with no violation. |

Five lines that held in `gate/kept.toml` are now missed, so the gate would fail. They are not traced, and that file is unchanged.

| line | kept | now | limit |
| --- | --- | --- | --- |
| `evening`, `join_ms.p99` | 986 | 1,403 | 1,300 |
| `worldwide`, `failover_ms.p50` | 706 | 860 | 800 |
| `households`, `needless_elections` | 16 | 43 | 20 |
| `households`, `stalled_players` | 0.011 | 0.023 | 0.02 |
| `shared-line`, `needless_elections` | 8 | 22 | 20 |
