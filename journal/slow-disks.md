# Disks that take seconds to sync

## The problem

With syncs of 2 s nothing was ever saved, and with 300 ms (`slow-disks`) there were 222 needless elections in 90 s. A write waits for the rest
of one sync and then for its own, so it takes up to two. An election is two writes in series, and its first entry a third. A campaign was given
500 ms, so each candidate was deposed by the next. A write of over 3 s also made its peer count as down, though the disk was working.

## Options

- **Longer constants.** Every ordinary failover would pay for the slowest disk. Not built.
- **Doubling without a limit.** It ends in the end, but each group learns the same thing again at each election, by failing. Not built.
- **Measure (chosen).** Each peer tells the median of its last five syncs. *Slowness* is a round trip and two syncs, less the 150 ms that
  the constants allow for. A group goes by its quickest majority, so one slow or lying voter stretches nothing. On ordinary lines it is zero.

## What each step gained

30 simulated peers, 90 s, seed 1.

| | 300 ms: `seen_ms.p99` | needless elections | 2 s, with churn: saved | needless elections | `failover_ms` mean |
| --- | --- | --- | --- | --- | --- |
| before | 3,736 | 222 | 0 of 2,679, and three stuck transfers | 3 | none ended |
| timeouts grow by the slowness, a stall counts from the last sync's end, and a stale view that moves still sends actions | 726 | 0 | 2,406 of 2,579 | 21 | 24,328 |
| pre-votes do not wait for the disk, and nobody stands again while its own vote is being written | 724 | 0 | 2,392 of 2,495 | 0 | 13,488 |

Without churn, 2,574 of 2,576 are saved at 2 s: one was against the rules, and one crossing was refused. With churn a failover outlasts an action's ten seconds.

## Wrong guesses

- That the timeouts were all. A pre-vote that waits for a write reaches the others after the next candidate's turn, so the order of turns was lost.
- That a handover is cheap. Once coordinators followed their players, each crossing was followed by one, which at 2 s outlasted an action's ten seconds. It must now save half a sync.
- That a player's deadlines could stretch too. The stale mark is promised within five seconds whatever the disks do. So the view is marked, and the actions go on.
