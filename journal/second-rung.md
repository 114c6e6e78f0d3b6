# The second rung: `peak` on many machines

**The question.** Do the promises and the crowd hold at the brief's size: 40,000 real processes, and 200,000 cells of 2 MB?

One machine of 32 cores carries about 1,000 real peers, and the simulator no longer fits 40,000 of them with cells of that size. It also takes computing to be free, which a crowd's coordinator does not.

**The plan.** [The first rung](first-rung.md) says that about 28,000 fit on 250 machines of eight cores, but it ran another scenario on a costlier lab. So begin with a few machines, and find in short runs of `peak` how many peers
each can carry while under 75% busy. Then add the fewest machines that carry 40,000, or all 256 and as many peers as they carry.

**The answer. The promises held, and the crowd did not.** It is one run, of `7df8d6db` ([report](../results/peak-live-40000.json), [table](../docs/PERFORMANCE.md#40000-real-peers)).
28,055,325 actions were saved, with no violation. All 200,000 cells answered their audits, no peer died, and all 256 parts came in.

## Making 40,000 fit

| change | what it gained |
| --- | --- |
| The lab carries packets at a real-time priority | On 18 full cores, 900 peers never saved an action: the emulator ran 244 ms late at p50, and dropped 4.9 million packets. Ten steps less nice, 700 peers got going, with links 123 ms late at p99. At real time, 600 had 1.5 ms. The sizes differ, but the cores were 99% busy each time. |
| The lab bundles datagrams for one machine, each with the time that it has left to wait | Not measured by itself. We reckon that it halves the real packets on 256 machines. |
| Folders in memory, with the scenario's sync times imposed | Not measured by itself. So this rung says nothing of power cuts. |
| [A peer dates each datagram when it reads it](nearness.md#real-peers-measured-round-trips-too-short) | Below. The builds also differ by four smaller fixes. |

The trials ran [the first minutes](../results/peak-trial.toml) on ten machines, once each.

| peers on each | datagrams dated by | the busiest, from inside | `seen_ms.p99` | `copied_per_lost_byte` |
| --- | --- | --- | --- | --- |
| 157 | the turn | 93% | 840 | 2.99 |
| 120 | the turn | 69% | 162 | 1.78 |
| 157 | the read | 71% | 160 | 1.02 |
| 125 | the read | 60% | 152 | 1.01 |

The simulator could not have shown that bug, since its turns take no time. With it, wrong locations set off a wave of moves after 45 s, which more than doubled the packets.

From outside, the machines with 157 were then about 69% busy. We guessed 88% for the full size, with more strangers and smaller bundles, and ran it although that is over the 75% that we had set.

| seconds from the start | 162 | 413 | 520 | 781 |
| --- | --- | --- | --- | --- |
| The median machine, from outside | 74% | 80% | 79% | 76% |
| The busiest | 88% | 96% | 94% | 95% |

The median machine had 3 to 5% of its time stolen, and the worst 55% over the whole run. So the tails are partly the machines'. A first start was stopped after half a minute, and left no report: eleven machines had not written their
folders in the 62 s that they had. To pay for that, settling was cut to 30 s. All of it took 955 core-hours, of which some 90 went on the twenty machines of the trials, mostly idle.

## The crowd

- Crossings were refused from 70 to 200 s, while it gathered, and again as it left: 4,239 in the whole run. The six slowest joins, of 30 to 53 s, were all into one cell at those times.
- From 160 to 190 s its median wait was 5 to 13 s. The whole run had 3,691 refusals as overloaded.
- From 230 s on, its median was 181 to 252 ms. Its p99 was 253 to 974, and under 300 in only four of 32 steps.

**The cause is not proven.** The peers' logs were not fetched. There are two leads.

- The busiest peer took 42 to 52% of a core while the crowd gathered and left, and about 26% in between. On a machine that is 80% busy that may be all that it can get. The simulator would not feel it.
- One peer in a thousand grew to over 108 MB, which is what some 4,000 sessions take. A peer answers nobody beyond 3,840. A world of 1,000 can never reach that.

So we simulated 10,000 idle peers with one cell each, and a crowd of 900 that gathers in a minute. **Eleven peers reached 3,800 sessions within 35 s of the start, and some thirty passed 3,100.** They had dialled only 88 to 264 themselves.
So something sends much of the world to a few peers, and we did not find what. One more had 3,163 at 53 s, having dialled 1,509: probably the crowd's coordinator, which looks up the source of each arrival. Over 1% of crossings failed there too.

## The simulator no longer holds 40,000

Both runs were of `e72cf3a7`'s peer on 18 threads, and were stopped, since other work needed the rest of 125 GB.

| | stopped at | after | memory |
| --- | --- | --- | --- |
| `worldwide` | 16 s | 8 minutes | 92 GB, and rising |
| `peak`, with cells of 200 KB | 41 s | 13 minutes | 104 GB |

At 3,000 peers, 1.8 MB of each were alive, of which 0.9 were some 380 links and sessions. A peer's second costs the simulator about 4 ms, where it once cost 1. A fifth of that is signatures.

## What was taken out

Five branches had each passed the stories near them, but for one story of a rush. Merged, they failed seven tests, three of them of crowds, and the gate lost lines in `festival`, `evening`, `households` and `frenzy`.
There was no time to trace those. So the two largest went out whole: [calmer storms](storms.md) and [far avatars](far-avatars.md). With them, `evening` at 4,000 had met its line for crossings (383 to 392 ms at p99, from 416 to 459).
They are worth bringing back one commit at a time.

A second reader found these in what stayed. None has a test.

- A cell that disowns a player's last stay could have it shown an earlier one, marked stale. That guard of `9918ae0a` against a false count of crossings went out too.
  With it, the swarm's test of planted bugs never ended, and its profile showed a player and its own coordinator answering each other. One of 7,000 fresh small seeds never ended either, and was not traced.
- A replica that is known to be old no longer speaks against the rest of its disk. So a whole disk that is rolled back goes unnoticed, if the only friend in reach knows only that cell.
- A rebooted voter that is a thousand epochs behind may take minutes to catch up.
- Voters who are far behind may still doubt an arrival for good, if whoever endorsed it has since left and they are needed for the majority.
