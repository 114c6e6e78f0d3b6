# 239. A child took the owner's word before its parent, or after it

**Found by** a tester, by reading. A developer confirmed it.

**How it showed.** As in bug 210, but the word was given while the parent still waited for a log from a friend who had gone. The child went on without its birth, and what was then saved in it was set aside once the parent went on.
A word that was repeated just after the parent had gone on reached the child too.

**Cause.** The guard looked only at a parent that would take the word at that very moment.

**Fix.** It also looks at one that is fetching a log, and at one that is in a later era than the child already.

**Test.** `partial_losses::a_child_does_not_take_the_word_while_its_parent_waits_for_a_log` (gone since `ef464858`).

**Cost.** If the parent's log does come, with the birth, the child needs the word once more.
