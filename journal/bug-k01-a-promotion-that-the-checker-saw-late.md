# K1. "An action was saved without a majority": the checker was wrong

**Found by** the swarm, in seed 1070003989 at `fb170d9c`.

**How it showed.** Cell 0 had four voters, of whom two had vanished by 52.25 s. Action 51 was first sent at 52.36 s, and answered `saved` at 53.52 s.

**What the disks say.** The seed was run again at `fb170d9c`, with a patch that only prints cell 0's log from a disk after each of its syncs. It failed as before.

| time, s | on disk |
| --- | --- |
| 51.78 to 51.99 | Entry 395, `Promote(m7ba0)`, reaches all four voters: `m576d`, `m0553`, `m7093` and `m6ebc`. |
| 51.91, 52.25 | Two voters vanish. |
| 52.395 | `m7ba0` has entry 400, which holds the action. |
| 52.468 | `m0553` has it. |
| 52.60 | A third peer vanishes. |
| 53.406 | The first disk shows configuration 395, of five voters. Only now does the checker learn of it. |
| 53.469 | `m6ebc` has entry 400. |
| 53.519 | The player is told `saved`. |

Entry 400 lies behind the promotion, so its group is those five. Three of them had it on disk before the answer. The peer kept promise 1.

**Cause.** The checker allows for voters who write an action by turns, but it noted only the turns of those whom it knew as voters at the time. `m7ba0` still passed for a learner while it ran.

**Fix.** The checker also notes which other members ran in an outage. One counts only if it ran after the action was sent, and that very seat has since been shown as a voter.

**Cost.** None to the peer. The checker does not see the order of a log. So, as a second reader noted, it also counts such a member for an action that lay before its promotion, if that is shown by the time of the answer.

**Test.** `majority::a_voter_whose_promotion_is_shown_late_has_its_turn_only_if_it_ran_after_the_action_was_sent`, which failed before the fix. Its twin, in which the learner stops before the action is sent, must still be convicted.
