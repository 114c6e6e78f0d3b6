# The manual in thirteen pages

**The problem.** At `0b05fc0f` the manual had 28 pages and 71,000 words by `wc -w`. Each mended bug had left a sentence, so pages read as lists of exceptions, one fact stood in several places,
and most of PERFORMANCE.md was older than the code.

## What went where

| now | was |
| --- | --- |
| GETTING-STARTED | INSTALL, CONNECTING, COMMANDS |
| RUNNING-A-WORLD | PUBLIC-WORLD, INVITATIONS, MODERATION, PATCHES, DOORS, and PLACEMENT's table of providers |
| RECOVERY | RECOVERY, BACKUPS |
| SECURITY | SECURITY, DEFENCES. Every row of their tables is kept. |
| ARCHITECTURE | ARCHITECTURE, OVERLOAD, PLACEMENT |
| EXTENDING | EXTENDING, A-NEW-GAME, and INSTALL's making of a release |
| TESTING | TESTING, CHECKER, LIVE, BREAKDOWN, SCENARIOS' gate, swarm and tracing, and INSTALL's account of Wine |
| GAME, GUARANTEES, KNOWN-ISSUES, PERFORMANCE, PROTOCOL, SCENARIOS | The same. |
| `results/README.md` | RESULTS, with its plots |
| [The excuses](bug-k90-excuses.md#the-swarms-exact-terms) | The exact terms of the swarm's excuses |

Doors are with running a world, since a founder sets one up and a visitor needs no manual. SCENARIOS stays a page of its own, as PROTOCOL does, because both are specifications.

## What was left out

- Figures from before certificates and placement near the players. Their reports are still in `results/`. The run of 40,000 peers is now the latest, whose p99 of 2,128 ms is worse than the 270 that the README showed.
- Sentences on one corner of a command, where the rule beside them implies the case or the command's own message explains it. Examples are two backups that overtake each other, and the three ambiguous traces of a copied folder.
- Steps of a mechanism that its module's docs teach, three of ARCHITECTURE's seven diagrams, and four excerpts of Marbles.

## What was wrong

- GAME said that letters are not encrypted, and DEFENCES that any player can read a mailbox. Their words have been sealed since rules 20.
- OVERLOAD said that a heavy cell may apply a lost action after a later one. It refuses that action as `overtaken` (`cell/sequence.rs`), as GUARANTEES promised.
- GUARANTEES said that any two releases since rules 18 play together. Only those with the same protocol and base rules do.

## Reaching half

The count is `cat docs/*.md | wc -w`, which gives 64,815 at `24302c33`. The first pass ended at 45,700. Its "64%" was of the 71,000 at `0b05fc0f`, and new mends had brought the pages to 47,435, or 73%, by `9b006db6`.
It had held that going further would drop limits and formats. That was true only as long as each had to stay in `docs/`.

| step | words saved |
| --- | --- |
| PROTOCOL leaves fields to the generated types, whose comments said the same. Every example stays, since they seed the fuzzer. | 3,500 |
| ARCHITECTURE leaves constants and steps to the modules' docs. | 2,900 |
| TESTING and SCENARIOS move the lab's inner workings to [its README](../crates/lab/README.md). | 3,200 |
| The four pages for players and owners state rules, and leave options to `--help` and corners to [the fine print](fine-print.md). | 4,400 |
| EXTENDING leaves optional calls to the `game` crate, and the page's map to `web/README.md`. | 1,100 |
| KNOWN-ISSUES merges bugs that look alike to a player. [The causes](open-bugs.md) are here now. | 1,000 |

About 7,000 of those 16,000 words were moved, not deleted. SECURITY and GUARANTEES grew.

## A second reading of the promises

GUARANTEES and SECURITY were compared with `24302c33`, promise by promise and row by row. No promise and no row was gone, and each change of a promise followed the product or a ruling. One row named the wrong test, that of retry tokens.
But the merge had dropped conditions and limits inside rows and lists, which are restored. These made a defence sound stronger than it is:

- A voter that has yielded vouches for the sender's changes to others, and accepts some promotions without a warning. After reboots a liar is needed sooner.
- Among friends, a peer that has lost its replica takes its seat back from any admitted peer. An expelled lone witness can still offer a seat.
- A stranger's promise counts with a second witness, and two keys can void a thaw's promises.
- Both halves of an invite's key sign on after a withdrawal. Each key has its own allowances. A browser that once stored the lasting token gives it away.
- A call replaces a session without a lineage only under conditions. A flood can fill the uplink too. Guests learn the addresses of some who have left.

The test of links also reads `journal/`, `audit/`, `results/` and the changelog.
