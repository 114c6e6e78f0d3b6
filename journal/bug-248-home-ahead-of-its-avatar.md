# 248. A home that was ahead after a partial loss stopped its player at a false fork

**Found by** a tester of [bug 236](bug-236-avatar-nowhere-after-a-partial-loss.md), on real processes.

**How it showed.** A player's cell had gone back, and his home had not. He played on. At the next delay he knocked at home, was led to the old dead end, and was told that the history had forked, until he restarted.

**Cause.** The search found his one avatar with fewer crossings than the dead end, which was taken for what his clients had been shown. Such a home also hears of no new crossing, so one that ended during a search went unnoticed: the same tester then got a second, empty avatar.

**Fix.** The finding is compared with where this run was last welcomed. And a search that finds nothing asks every cell again before it makes an avatar.

**Tests.** In `partial_losses::`, `a_home_that_is_ahead_of_the_avatar_does_not_stop_its_player` (gone since `ef464858`) and `a_crossing_that_ends_between_two_answers_to_a_search_makes_no_second_avatar` (gone since `ef464858`).

**Cost.** A new avatar takes one more round of questions.

Since [bug 260](bug-260-old-copy-outranks-the-played-one.md), a home stays ahead only until its player is back.
