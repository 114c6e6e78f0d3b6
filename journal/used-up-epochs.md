# Epochs that liars used up, and what a player still believes

**The problem.** In `own/liars` at 500 peers a transfer never ended, and a tenth of the players stalled. Nine of 100 swarm worlds with a liar did not recover.

The transfer was a symptom. Its destination had saved nothing since the lies began, and at least twenty cells never shed a dead voter. That run was not traced. But 30 peers with three liars lost cells in the same way
within seconds. In the swarm's seed 700000135, such a cell's voters fetched each other's logs for ever. They do that for a candidate of a later era, and the epoch after 999,999 is one.

## The causes

Of the nine old seeds, only 115, 135 and 194 still failed before this work, since other changes had moved the rest. Each fix has a story that fails without it.

| cause | seen in | fix |
| --- | --- | --- |
| Any two members' word raised an epoch by any amount. `own/liars` has 49 groups with two liars. In seed 135 the one liar seems to have had two seats in turn. | `own/liars`, 700000135 | A leap is bounded whoever says it. It is free only on the word of a third of the present voters, or of two that are needed. |
| A group that had four voters for a moment took any epoch. | 700000194, 700046201 | There a vote or an answer raises it by 1,024 at most. A liar that poses as the coordinator is still believed. |
| A liar had named the last incarnation. Once the group was small, a voter that rebooted took that for a later disk's, for ever. | 1700046007 | The last count is taken for made up in a group of any size. |
| **No lie:** a fifth voter said goodbye, and was back before its removal was proposed. All doubted that, and deposed an honest coordinator. | 700000194, before its lies began | A voter that has run for under five seconds takes its own removal, and so seconds it. |
| A false count of crossings in a session reply went to the player's disk, and no true reply was ever taken again. | By reading | Taken out again, and [mended later](bug-k50-false-crossings.md). |

## Being unseated

A coordinator must leave its epoch for a member that is ahead. It used to step down and vote for that member, so everybody waited for a liar to win. Now it commits one entry, and then stands in the later epoch without a
pre-vote. The entry keeps a coordinator that has truly been replaced from disturbing its successor.

| in `group/tests/stories/liars.rs`, ten minutes | without a coordinator | at a stretch | elections |
| --- | --- | --- | --- |
| [Before](mandates.md#disturbing) | 4.1 s | 1.5 s | 4 |
| It stands again at once | 4.9 s | 1.65 s | 7 |
| And for two seconds the liar raises no epoch | 0.15 s | 0.05 s | 4 |

In the second row the liar led the followers off between their votes and the first entry.

## `own/liars`

Seed 1, 500 peers, one run each. The second has the first fix and the second row above. Its base is also a few commits later, so neither gain is known by itself. The final code was not run at this size.

| | `fc886ea7` | after | line |
| --- | --- | --- | --- |
| violations | 1 | 0 | 0 |
| `saved_within_1s` | 0.9501 | 0.99985 | 0.999 |
| `stalled_players` | 0.103 | 0.0056 | 0.01 |
| `seen_ms.p99` | never | 291 | 340 |
| `at_home_seen_ms.p99` | never | **285** | 280 |
| `cross_ms.p50` | 371 | **357** | 350 |

The other lines are met. Without liars, `worldwide` at 400 peers has 277 and 348 for those two. We did not find where the rest comes from.

## Why a player still takes one voter's word

Nothing here was built.

| option | why not |
| --- | --- |
| Heed only a coordinator that shows its votes | It needs a list of voters that no one voter can rewrite. And a liar can win a true election, so the worst case is the same. |
| Say `saved` only on receipts that name the action | Receipts are left out for a first action, on a busy line and in a crowd. Asking for them then adds two trips, and a liar chooses when. |
| A login that proves itself, against a false `Fenced` | `Forked`, or one false position, ends the session as well. |

Followers could check an unborn child's founders only if each had signed its seat, and they would need the founders' lineages. These holes now have tests that are expected to fail.

## What is left

- Of 60 fresh liar seeds from 700046301 on, 59 passed, and 700046350 was stopped after four minutes. All of 64 without a liar passed.
- Those runs still had the change that the last item tells of. Without it, 14 small liar seeds from 1700046501 on all passed.
- Seeds 700000115 and 700000135 now pass. 700000194 now fails otherwise: during a mass logoff a voter took the liar's unreadable entry, and no successor can be made of that copy. We did not find out whether the group still had five voters.
- In 700046221 a player is locked out by a login of the first release. No follower doubted that entry, as in a group of under five, but we did not count its voters. The swarm demands recovery even of such a cell.
- A voter that has rebooted takes a tick of up to five years ahead. We made it do so only if no confirmed majority could do without the sender. But two stories that were meant to show the hole passed
  without that, and an old disk had to wait two seconds more. So it was taken out.
