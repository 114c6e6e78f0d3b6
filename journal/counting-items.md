# The outside check counts items exactly

**The problem.** `audit/` allowed the number of items to lie anywhere between what the sure actions and the possible ones gave. It also let any unseen craft or build excuse the loss of its recipe's worth,
whether or not it had happened. An earlier check of it [missed an item that was lost at the very end](../audit/VERDICTS.md). There were two copies of that logic, in `safety.py` and `overlapping/answers.py`.

## The design

`audit/items.py` replaces both with an equation. For each kind, the items that appeared without a seen event, less those that went without one, must equal what the unseen actions made, less what they used up.
The recipe or the node gives the kinds, and a gather from "the nearest node" counts as one item of any kind. That needs every action to be settled:

| an action without a definite outcome is settled by | which covers |
| --- | --- |
| Its retry. A player now retries once ten later actions have been sent, since an avatar remembers only 40. | Players who stay. |
| Its event, if any client saw it | Players in company. |
| Its inscription in a logbook | Builds. |
| The cells' `serial` numbers, which count every gather, craft, harvest, build and offer | Players who left for good, or were expelled or fenced. |

The serial numbers are also checked by themselves: a cell that has made more or fewer things than its actions can have is a violation.

| rejected | why |
| --- | --- |
| Only retries | In the second run below, 36 actions of expelled players and of a twin stayed in doubt. |
| Any subset of the actions in doubt that fits | One gather in doubt then hides one doubled item, as before. |
| A watcher in every cell | It would change the workload, and goes blind in the same faults. |

## What it finds

Three runs on real peers of `0b05fc0f` held, and each total was exact. We then planted faults in their records, one at a time: an item is taken out of the final audit, or copied there under a new id.
Every item of the first run was tried, and every eighth of the others.

| run | actions that ended `unknown` | items tried | lost: found before, now | doubled: found before, now |
| --- | --- | --- | --- | --- |
| `overlap.py`, 6 peers, seed 9401: `volley chaos restart_storm` | 101 | 166 | 166, 166 | 166, 166 |
| `overlap.py`, 12 peers, seed 9402: `churn expel slow_chaos twin_in_a_split mass_goodbye patches blackouts` | 259 | 110 | **76**, 110 | **0**, 110 |
| The same, with the events of a tenth of the saved actions hidden | 259 | 110 | **36**, 110 | **0**, 110 |
| `run.py`, 4 peers, seed 9403: `kill_everybody crash_loop flood kill_half chaos goodbyes` | 90 | 29 | 29, 29 | 29, 29 |
| The same, with a tenth hidden | 90 | 29 | **28**, 29 | **0**, 29 |

All three ran with the new rule for retries, so "before" is the old check on the new records. `overlap.py --doctor` now plants one loss and one double, and `test_items.py` has each way of settling.

## What is left

The serial numbers say how many of the actions in doubt happened, and not which. If some did and some did not, and they differ in what they make, as a gather and an offer do, several totals fit.
A drop that nobody saw, on nearly full ground, is open in the same way. The report then has a `NOT CHECKED` line. None of the three runs had one.
