# The final check of protocol 24

The last change to the program is `824b31a3`. [The outside check](../audit/VERDICTS.md) and [the timing](final-timing.md) have their own pages. **The check is not whole:** the machine had time for about a fifth of the seeds, and for little of the gate.

## The swarm

Every seed was new. None showed a loss, a duplicate, a second history or a panic.

| at `824b31a3` | first seed | asked for | run | did not recover | refused before any fault |
| --- | --- | --- | --- | --- | --- |
| Large | 94,000,000 | 3,000 | 300 | 0 | 0 |
| Small | 1,094,000,000 | 3,000 | 1,050 | 1 | 0 |
| Thawing | 2,094,000,000 | 500 | 110 | 1 | 0 |
| With a twist | the same, plus its multiple | | 135 | 2 | 1 |

The seeds ran in batches, and a batch that had not ended is not counted. A large seed takes 14 core-seconds, a small one 1.6 and a thawing one 34, so the whole needs about 18 core-hours.
Three builds of the same day had 520 more large seeds, 1,600 small, 60 thawing and 190 with a twist.

**These failures are open, and only the last three were looked at.** `driftmoor-lab swarm --runs 1 --seed S` repeats each.

| seed | build | how it ended |
| --- | --- | --- |
| 1094000879 (1074) | `824b31a3` | Copies of a majority of cell 5's voters commit nothing by themselves. One of the two takes itself for a learner. |
| 2094000042 (1074) | `824b31a3` | Cell 2 has one voter, in a world with routers. |
| 41094000007, 40094000002 (1074) | `824b31a3` | Among hundreds of cells on thin lines, after reboots, one cell has only half of its voters running with its data. |
| 50094000003 | `824b31a3` | An overloaded cell refuses with `no_majority` before any fault. It looks like the next. |
| 51092000001 | `e183f359` | The same, which is [631](bug-631-words-on-thin-lines.md). |
| 11093000004 (1073) | `7e1c2b01`, `824b31a3` | Cell 0 becomes a pair as two friends quit and one of the pair vanishes. That one reboots at once, yet no coordinator is elected in the minute before the other's disk is wiped. |
| 1093000028 | `7e1c2b01`, `824b31a3` | One action is refused as `overloaded`, a second after all three peers were restarted. |

## The rest

| check | build | result |
| --- | --- | --- |
| Folders, backups, invites and keys of disk 16, 17 and 18, of five friends and of one | `824b31a3` | All open whole. |
| The 175 reproductions of mended bugs | `7e1c2b01` | 174 hold. That of 362 cannot set its scene. |
| The 15 of this round's bugs | `7e1c2b01` | 12 hold, and that of 575 cannot set its scene. That of 576 needs a real disk, and holds there. **That of 561 failed** beside eighteen other scripts, with play at a hundredth of its rate, and held alone. Its relay was probably starved, which we did not trace. |
| `cargo install` from a clean clone, and from a git URL; then `new`, `invite`, `join`, `run` and `doctor` | about `c739c21d` | They work. |
| `cargo xtask dist linux-x64` | `9b006db6` or a little later | It builds. The other systems were not built. |
| The gate | `824b31a3` | `own/crowd` and `slow-disks` hold their lines. The crowd's p99 is 259 ms, where 200 is kept. No other run had ended. |
| Eight friends with 10,000 cells reboot twice, on two seeds | `824b31a3` | Every cell is confirmed after **132 to 158 s.** It was 91 to 113, and the line is 120. We put that down to [asking every voter](several-old-disks.md#the-wait-began-too-early), which ended a fork. |

## Lines and constants

The aim was fewer mechanisms, and **there are more.** These are lines that are not blank, and `const` items, without tests. Hosting is `host`, `coordinator`, `net`, `chunks` and `placement` of `peer`.

| | lines at `24302c33` | now | constants then | now |
| --- | --- | --- | --- | --- |
| `group` | 8,164 | 8,675 | 88 | 97 |
| `link` | 7,181 | 9,488 | 226 | 287 |
| hosting | 16,037 | 19,517 | 436 | 514 |

## What we learned

- **A mend of the restart rule needs a reader, and then another.** The last call mended one fork. A second reader found that it missed peers with many cells, and a third that it missed a voter named by a fetched log. Its model had neither.
- **Run the tests on real processes before a change to applying entries lands.** Only one of those showed that [passing over nonsense](bug-k56-worlds-with-a-liar.md#why-it-went-out-again) also passes over a damaged save.
- **Price the final check first.** We took a large seed for half of its cost, and the seeds shared the machine with two runs of all tests.
