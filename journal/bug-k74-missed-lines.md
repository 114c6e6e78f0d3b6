# K74 to K76. Crowds and far players miss 300 ms

**Found by** the lab's scenarios: see [crowds](crowd-quorum.md#what-is-left) and [far crossings](far-avatars.md#what-failed). **Not mended.**

The expected failures in `missed_lines` run those scenarios' networks with sixty peers for half a minute, on one seed. A crowd is of fifty.

| | figure | ms | limit |
| --- | --- | --- | --- |
| `worldwide`, with `affinity = 0` | `seen_ms.p99` | 321 | 300 |
| The same | `cross_ms.p50` | 425 | 350 |
| `world-fair` | `crowd_seen_ms.p99` | 398 | 300 |
| `poor-lines` | `crowd_seen_ms.p99` | 336 | 300 |
| `shared-line`, with an upload at a crowd's coordinator | `bystander_seen_ms.p99` | 1,380 | 300 |

**Not tested** are the crowd scenarios' own, looser lines. With 200 peers `world-fair` missed four of them and `poor-lines` none, and each run took four minutes of one core.
