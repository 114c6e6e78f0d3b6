# The last changed tests, read again

A second reader (a model), which wrote none of them, read the changes to existing tests since `73ce476d`. It ran no Rust or web test. [Earlier verdicts](changed-tests.md).

| change | verdict |
| --- | --- |
| The judge lets an unseen build of a `bin…` explain one lost item (535). | Looser, and rightly so: the swarm's orders set that cost. New tests catch a second loss, and a loss after a refusal. |
| `seeds::worlds_under_earlier_rules_…` has all its seeds again. | Stricter. |
| The expected failures of 380, 531, K16 and K73 must now pass. | Stricter, with the same checks. K16's also demands that no sound cell is listed. What is left of K16 has no test. |
| The lie `InventFrozen` names a second cell. | As strict. |
| `rivals::rivals_who_join_by_each_others_invites_…` | Another scene, since one `join` is now refused. Both must save, where one did before. The old check stays in an expected failure. |
| `rivals::a_founder_who_would_follow_herself_…` | The same checks. Her folder is moved by the library. |
| Shared steps in `goodbyes`, `slow_clocks`, `order_races`, `misfits`, `limits` and `avatar.test.ts`. The router's new filter, and the audit's `--mixed`. | As strict. The last two are off unless asked for. |
| `starved::share_saved` counts only running peers. | As strict: its old test stops none. |

## The manual

Its changed sentences fit the code, but for three that say too much:

- PUBLIC-WORLD.md: the peer "strikes those that work". That takes a second voter, so a working cell with one voter is never struck.
- MODERATION.md: "or you banned it". That holds for the last 1,000 keys that were banned through this folder's peer.
- KNOWN-ISSUES.md, K16: it leaves out that such cells are not listed at partial coverage either.

## A trial that could not set its scene

`two_histories_raise_an_alarm` mimics a cloned disk by hard links to the anchors. The peer empties an anchor when it retires it, so the old folder was rightly taken for a copy.
The trial now puts back the anchors' bytes and times, as a rollback of the disk would. Its checks are unchanged, and held in three runs of three. The reader made this change, so it has no second reader yet.

`original_after_a_move` uses the same links. By the code, the clone empties the original's anchor, so the original stays closed as a copy, whatever the friend knows. That trial then shows less than it says. This was not run or mended.
