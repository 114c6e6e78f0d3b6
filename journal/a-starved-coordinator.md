# A coordinator that alone is starved

**The problem.** [Among 5,000 real peers](signposts.md#among-5000-real-peers) a crowd of 900 stalled for ten seconds, while its coordinator waited for a core 57% of the time.
We have no trace of that coordinator, so what follows is a simulated likeness. The mend has not been run on real processes.

Each figure is one run with the light model of QUIC. A crowd gathers among twenty more peers and acts once a second, and then its coordinator's `cores` are cut. A crowd of 450 needs about 0.2.
A wait is from a request to its outcome, as the trace shows them.

## Where the seconds went

**It waited for its voters to rehearse.** It left at once only if its limit was under three datagrams a second for each player. Above that it took itself for able to cope, and first waited 1.5 s and a lapse for the voters' figures.
But 450 players cost 3,700 datagrams a second, and more once their answers are late. So half of what it needed was worse than a fifth.

**A turn sends 25 ms of the uplink's time, however long it is until the next.** The scheduler counts on being woken again within milliseconds. With a turn every 300 ms, a line of 17 Mbit/s carries 1.4.
And that went to the most urgent lane, where the players' actions are acknowledged. In one stretch of 1.25 s, that lane sent 147 KB and the entries' lane nothing.

**So the successor could not stand.** The order to take over is urgent, and the last entries that it names are not. They came two turns later, after a second.

## The mend

- A crowd's coordinator hands over at once if it is at its limit and a turn is 25 ms late, or if any turn is 200 ms late. It does so only if most voters know of no limit of their own,
  and not in its first three seconds. Otherwise a crowd among starved peers would go from one to the next.
- In that turn, votes and entries may fill the router for 100 ms more.
- It prefers the standby, and takes a voter that seems to lag, since that one's answers may be unread.

| players, `cores`, seed | elected after (s) | the worst second's p99 (ms) | actions that took over 1.5 s |
| --- | --- | --- | --- |
| 900, 0.15, 3 | 1.72, then 0.82 | 1,939, then 965 | 542, then 1 |
| 450, 0.12, 1 * | 3.67, then 1.33 | 3,796, then 1,192 | 1,416, then 2 |
| 450, 0.07, 1 * | 1.89, then 0.90 | 2,363, then 925 | 458, then 2 |
| 450, 0.04, 1 * | 1.55, then 1.13 | 2,382, then 1,263 | 236, then 11 |
| 450, 0.18, 2 | 2.66 | 429 | 0 |
| 450, 0.12, 2 | 1.43 | 1,098 | 0 |
| 450, 0.04, 2 | 0.81 | 1,008 | 7 |
| 450, killed, 1, before | 0.44 | 784 | 0 |

\* An earlier form, which needed a known limit and a turn 200 ms late. All rows also had the change of patience that is listed below as not kept.

With 0.02 of a core that form took 2.19 s, and 721 actions were over 1.5 s: the second late turn came after 1.8 s. Going at the first long lapse made that 0.57 s and none.

The story has 80 players at three actions a second, on lines of 6 Mbit/s. Its figure is the longest wait, in seconds.

| datagrams a second | 1,200 | 600 | 300 |
| --- | --- | --- | --- |
| Before | 1.61 | 5.00 | 1.66 |
| **After** | 0.69 | 1.05 | 1.66 |
| Without going at the limit | 1.59 | 1.05 | |
| Without going at one long lapse | 0.69 | 1.05 | |
| Without the entries' burst | 0.74 | 1.68 | |
| Without preferring the standby | 0.57 | 1.07 | |
| Without taking one that lags | 0.69 | 1.05 | |

The last two show no gain here. They stay because they are what a coordinator behind a full router does, for the same reasons.

## Tried, and not kept

| | result |
| --- | --- |
| A larger burst in every late turn, tried with two smaller changes | The turns grew longer, and the handover came 0.12 to 0.19 s later. |
| A crowd's voters bear only with the lateness of the quickest majority, and the standby likewise | The same waits, in the story and with 450 players. |
| Going at the limit only when a turn is 100 ms late | At 1,200 datagrams a second few turns are that late, and yet the line carries a fraction. It gained nothing. |

**Wrong guess:** that the ten seconds were the followers' patience, which is 2 s and four times the coordinator's lateness. No run came to that.

## What is left

- **A first lapse just under 200 ms, and a long one after it.** The coordinator gets no turn to hand over in, and the standby has just learned that it is only late. The crowd waits for the verdict, which is the 1.66 s above.
- **The starved peer's own player** waited over eight seconds with 0.04 of a core, and some of its actions ended `unknown`. The deposed coordinator learns of its successor seconds late, most likely behind the crowd's repeats in its socket. The others do not wait for that.
- **K20,** where all nine voters are starved. In its first ten seconds 50% are saved, where 3% were, and it needs 85%. The first successor is as starved, and takes five seconds to hand on.
- **A hiccup of 200 ms now costs a crowd a handover.** On a machine that runs hundreds of peers that may be often, and was not measured.

## Two runs again

[Work for nothing](work-for-nothing.md) left two costs. Their scenario files were not kept, so these are likenesses, on seed 8801. Neither has a crowd, so the mend plays no part.

| | then | now |
| --- | --- | --- |
| `busy-machines` at 200 peers without its crowd, 110 s: `seen_ms.p99`, refusals, needless elections | 820, 10, 0 | 188, 1, **5** |
| `evening` at 400 peers with 0.025 of a core, 90 s: needless elections, saved within 1 s | 42, 97% | 0, 97.7% |

In the first, one cell of 1,000 froze when a tenth of the peers vanished. Chance alone takes five of nine voters about that often.
The second is the weaker likeness, since it had only one failover. Its `seen_ms.p99` is 3 s, and 188 refusals were for `no_majority`. We did not trace those.

## Among 5,000 real peers again

**The question.** Does `rush` hold on real processes with this mend? The stall came of a real machine that withheld its processor, and the simulator has only a likeness of that.
One machine carries about 800 real peers, so it has no crowd of 900 strangers. We use the same forty machines of eight cores as before, and fresh seeds.

**The answer. There was no stall, and the rush still misses four of its lines.** It is [one run](../results/rush-live-5000-2.json) of `e183f359`, without LTO, and took 37 core-hours. There was no violation, and no action was refused.

| | crowd p50 / p99 | crossings refused | `cross_ms.p99` | handshakes an arrival | sessions | others' p99 |
| --- | --- | --- | --- | --- | --- | --- |
| The lines | 180 / 300 | 0.1% | 4,000 | 1.5 | 1,400 | 160 |
| Before, seed 8501 | **205 / 5,168** | 0 of 4,798 | 1,852 | 1.08 | 1,139 | **196** |
| Now, seed 9501 | **214 / 413** | 0 of 4,756 | 2,504 | 1.08 | **1,835** | **194** |

The crowd's slowest sighting took 1.3 s, in the first ten seconds. Later steps of ten seconds had medians of 196 to 264 ms, and p99s of 282 to 596.
The worst machine lost 70% of its time to its host, and its links ran 61 ms late at p99. We do not know whether the coordinator was ever starved, so **this run does not show that the mend is why there was no stall.**
We did not trace the sessions. Further seeds could not have made the lines hold, so we ran none, and did not repeat the run of 40,000.
