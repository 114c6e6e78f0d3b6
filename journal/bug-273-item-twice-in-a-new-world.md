# 273. After a partial loss, a new world had an item twice

**Found by** a tester, on real processes. The fix of [bug 261](bug-261-backup-after-a-partial-loss.md) caused it.

**How it showed.** Ann sailed off and dropped an item, and her departure was given up. She played the copy that still had the item. A world made of a backup had it in her satchel and on the ground, and did not say so.

**Cause.** A departure that was given up no longer makes its source outdated, so nothing was emptied or set back. Only the second avatar was taken out.

**Fix.** If any cell has accepted a loss, each id is kept once (`game::Cell::drop_doubles`), and the report counts the rest. No two honest items share an id [since bug 270](bug-270-item-ids-after-a-loss.md).
What is carried comes first. Eras do not tell which place is the later, since a cell that lost nothing may have begun one too.

**Test.** `partial_losses::doubles::a_new_world_has_an_item_once` (gone since `ef464858`).

**Cost.** If two players each had a copy of an item, one of them loses it. A game whose things have no names, like the marbles, keeps both.

**What is left.** If one copy of an item has been used up, the other stays, beside what was made of the first (`and_not_beside_what_was_made_of_it` (gone since `ef464858`), an expected failure). A cell keeps no record of what it has used up,
and emptying every cell that went back would lose all that has been saved there since. The report warns of it after any accepted loss.
