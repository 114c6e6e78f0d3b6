# 150. The remembered scene had a later view than its version

**Found by** the outside audit (`views_are_sums_of_events`, seed 775320), and traced by the tester who ran it.

**How it showed.** A peer said goodbye just as its own crossing was committed. After a reboot its stale `look` gave the version before, without its avatar.

**Cause.** The view came from the mirror, which moves as packets come in, and the version and satchel from the visit, which follows at the end of the turn. A goodbye or the chores could come in between.

**Fix.** The visit catches up first.

**Test.** `views::what_is_remembered_at_a_goodbye_is_the_cell_as_it_was_at_one_version`.

**Cost.** None.
