# The promises, checked at `6892615c`

By a model that wrote none of the code. A debug build, on loopback, on 32 shared cores with a load of 60 to 120. No fault run was repeated or left out.

## Method

Four worlds of 5, 6, 10 and 12 real peers (seeds 81031 to 81034) played through 157 faults: kills, pauses, cuts, power cuts, goodbyes, bad links and disks.
The recorder's load got two additions: bursts of long writings, short ones and sails, sent without waiting, and a backup every 15 to 30 s.
Afterwards one key moved, all quit 1 or 3 s apart, the last came back alone, and each backup founded a successor.

## Verdicts

No loss and no wrong answer was seen.

| promise | examined | verdict |
| --- | --- | --- |
| Saved is saved, one history, one place, no writes without a majority; outcomes, retries, fresh views, letters once | 21,096 actions, 482,294 cases of up to 72 rules | Held |
| Actions apply in the order sent | 14,518 pairs. 6,811 were in flight together, 473 behind a long one, 1,228 behind a crossing | Held. The last release fails this check 112 times in 421 pairs |
| A backup is one cut | 40 successors: each avatar and item once, all earlier writings, nothing beside what it became | Held. Three backups exited 1 amid faults, and were whole too |
| Letters are sealed | 1,071, sought in third players' folders and all backups | None found. With the last release, 88 finds of 30 letters |
| They still open | 125 after four key moves, and the founder's in each successor | Held |
| The last to quit opens every cell | 119 cells in four worlds | Held |
| 300 ms without faults | 884 sightings | **Not shown:** 79 were later, up to 1.5 s |

Bugs 560, 561 (three times), 562, 563, 571, 574 and 583 do not show. `release-opens.py` passes from `24302c33`, `1e4cb48e` and `aef3d4e`. The audit's `overlap-small` held, as did 13 of 14 chosen trials.

## Findings

1. **The trial `bad_backups_are_refused` fails** at "it holds no key". In a like scene the only match was 24 zero bytes: the key file is padded with zeros, and a backup now has runs of 25. The check is wrong, and needs a replacement as strict.
2. **Many late actions were crossings, or waited behind one.** Also, one writing sometimes took 1.1 s without a fault, and held up its player's later actions. The last release showed such a wait too. A plainer scene showed none in 573 bursts. The cause is unknown.
3. In the storm one crossing was refused after 5.7 s, 7 of 21 goodbyes took over 2 s, and one peer's status was unsettled for 13 s.

## The changed tests, read a second time

Read against their diffs, not run. These are looser:

| test | why |
| --- | --- |
| `packets::events_that_have_gone_ahead_…` | It bounded all 100 actions, and now only the best eleven. A second copy for the other 89 would pass. It was changed after failing at 612 against 510, and those bursts are not explained. **Not as strict.** |
| K15, now `requests::one_id_with_one_action_…` | **Not listed.** The expected failure is inverted: it demands the `saved` that it called wrong. GUARANTEES.md was reworded to match. |
| Three planted bugs | They now also turn the words off. So they still test the judge, but not the shipped path. No planted bug is aimed at the words alone. |
| `misfits::visits_over_days_…`, `what_she_put_down_…`, `so_it_does_what_was_gathered_…`, `tests::a_cell_is_set_back_by_five_minutes_…`, `without_a_vector_clock_…` | By design. Days of play that had to be kept may now be given up, and counted. |
| `tests::no_cell_is_emptied_…` | An easier scene, with 50 seeds for 100, and no floor on how many set it. The hard scene stays an expected failure. |
| `followers::`, the two takeovers, `succession/tests`, `losses::a_follower_brings_…` | By design. Rulings and lines are shown, not brought. |
| K12 in `dismissals::` | By design. Only a confirmed ban must last. |
| `readiness::…` | Stricter in substance, but no case is left for a peer whose partners are down and that knows no friends. |
| `cuts::a_coordinator_cannot_put_…` | It allows a later coordinator's image, judged only by its index. Reasonable. |
| `orders::the_labs_patch_…` | It waits 5 s more. Harmless. |
| Dropped expected failures: 487, 488, the dropped replica, the page's two | Their scenes need peers or rules that are gone. The folder that an earlier release has already emptied is no longer tested. |
| `xtask/tests/tidy.rs` | **Not listed.** One file may use `thread_local`. |

As strict or stricter: `three_friends_…`, `order_races`, `liars`, `rivals`, `lodging`, `backups::an_old_copy_…`, the swarm's successor, the card, `--even-if-running`, and those that now take up the base.
`a_finished_brick_goes_with_its_stone_…` changed with its rule, and is not listed either.

KNOWN-ISSUES.md lists 620 among expected failures, but its test is not marked as one. Its journal page says that four stories fail.

## Not checked

Deadlines on a quiet machine, a release build, real power loss, thaws, routers, more than 48 peers, the browser, and most of the audit. Successors from folders were tried only by the trials.
Order was not judged for an action whose tries used two connections. The seal was tried only by searching for the words.
Not read: the next release's stand-in, and `a_round_of_copying_…`.
