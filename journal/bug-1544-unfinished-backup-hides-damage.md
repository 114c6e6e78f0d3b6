# 1544. A backup that failed hid the damaged one before it

**Found by** a tester, which is a model, on real processes.

**How it showed.** The newest manifest was damaged, and the next backup was cut short. A restore then took an older one, and said that it had lost nothing.

**Cause.** A damaged backup was renamed as the next one began, and nothing lists it under that name.

**Fix.** It is renamed only once a whole backup is durable.

**Cost.** Until then no chunk is pruned, since the damaged one may name any.

**Tests.** `store`'s `archives::a_damaged_backup_is_named_until_a_whole_one_has_followed_it`.
