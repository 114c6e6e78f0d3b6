# 276. A loss was accepted though a friend had just said that it hosts the later log

**Found by** a tester of bug 275's fix, with unaltered peers on real processes. It is older than that fix.

**How it showed.** An old folder had one friend online with the later log, and another offline. One `vouch --accept-loss` began a second history without the saved actions, though such a friend should void it. And with four objectors it took five words to go on, not two.

**Cause.** An absent friend keeps each poll open for six seconds. The objector had answered before the word was given, and was not asked again, so that poll closed and carried the word. Only the first to void a word was noted as having had its turn.

**Fix.** A word that finds a poll open in which somebody has objected begins a new one. All who object in a poll that voids a word are noted (`host/poll.rs`).
A first fix began a new poll for every word. That delayed owners to whom nobody objects, and `given_up::he_is_recruited_into_the_history_that_has_outgrown_his` (gone since `ef464858`) then failed, which we did not trace.

**Test.** `old_folders::a_word_that_is_given_in_the_middle_of_a_poll_is_void_too` (gone since `ef464858`) and `newcomers::a_second_word_stands_against_all_who_objected_to_the_first` (gone since `ef464858`). Both fail without the fix.

**Cost.** None where nobody objects.
