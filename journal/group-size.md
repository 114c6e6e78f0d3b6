# Group size and reconfiguration: nine voters, shed first

**The problem.** A cell that loses its majority for good is frozen for ever, since reviving it would duplicate whatever it
has exported. With 200,000 cells even a rare coincidence happens daily. The design's model said that nine voters who shed
the dead at once are 50 times safer than nine who replace them first. We wanted to see that in the real code.

## The measurement

Ordinary churn freezes nothing in any run that we can afford, so we raised it 27-fold: 200 simulated peers, 1,000 cells of
400 KB, a median session of 100 s, every departure silent, 120 s timed, one seed. The rivals are in `a304b21`.

| voters | order | cells frozen | `repair_s` p50 / p99 | packets a second, p50 | uplink used, p50 |
| --- | --- | --- | --- | --- | --- |
| 5 | (no room to shed) | 48 | 3.1 / inf | 167 | 6.6% |
| 7 | copy first | 6 | 3.3 / 10.9 | 221 | 8.5% |
| 7 | shed first | 0 | 3.2 / 9.6 | 218 | 8.5% |
| 9 | copy first | 1 | 3.6 / 13.2 | 272 | 11.0% |
| **9** | **shed first** | **0** | 3.5 / 11.5 | 265 | 11.2% |

The order is the model's. Shedding first costs nothing that we can measure. This run cannot tell seven from nine when both
shed first; the model puts them 200 times apart, and nine cost 22% more packets, so we keep nine. `seen_ms.p99` was 192
and 194 ms: the size of the group does not show in it.

## How a seat is filled

*Notice, shed, recruit, copy, admit, promote.* The recruit copies the chunks **before** Raft hears of it. The starting
design had it copy as a learner, but then a recruit that dies in mid-copy must be removed again, and the log must be kept
for as long as the copy takes. Now the group sees only a learner that is one small image away from voting.

Changes are made one seat at a time. Joint consensus would shed four dead voters in two rounds instead of four, which
saves 150 ms beside the second that it takes to notice, and it would double the states that the restart rule must cover.

**Raft is never ticked.** An idle group has no timer and sends nothing. Liveness is the link layer's, by peer
(`noticing-a-death.md`), and a death wakes exactly the groups that it concerns. We had planned to unload idle `raft`
nodes too. At 4.6 KB each they were not worth the 70 messages that waking a group would cost.

## Copying

A storm on 300 simulated peers: a tenth leave silently in 150 s, beside ordinary churn, with cells of 2 MB.

| copies | `seen_ms.p99` | `failover_ms.p99` | `repair_s` p50 / p99 | `uplink_share.p99` |
| --- | --- | --- | --- | --- |
| **Paced, from all holders** | **189** | 2,048 | 7.4 / 26.3 | 0.58 |
| Unpaced, from all holders | 582 | 3,035 | 6.7 / 24.7 | 0.79 |
| Paced, from one holder | 190 | 1,702 | 12.8 / inf | 0.61 |

Without pacing the storm stalls the game, and repair is only 6% faster. With one source, repair takes nearly twice as long,
and more than one in a hundred had not finished when the run ended.

We guessed that the slow repairs queue at newcomers, who are everybody's first choice. So we let a peer copy four cells at
once instead of twelve, and kept the runners-up of each canvass in reserve. `repair_s.p99` stayed at 26.6 s, and we did not
keep the change. The next suspect is the holders: a dead peer's cells all have the same few. (It was: see `durability.md`.)

## What failed

The first run of `evening` kept every promise and met every line but one: **no repair ever finished.** `raft` leaves a
member that an image has brought right up to date in its probing state until there is another entry. In a sleeping cell
there never is, and we promoted only learners that were past probing. Groups would have shrunk to five and stayed there,
with no wrong answer to show it. Only the lab's own reading of the disks did.
