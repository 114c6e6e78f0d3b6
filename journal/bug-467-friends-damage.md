# `refound` said that nothing was lost beside a friend's damaged log

Found by a tester, which is a model.

**How it showed.** One bit flipped in the only voter's log. A friend's successor lacked ten writings, and neither was told.

**Cause.** The index that a friend offers had the salvaged copies and not the damage. A follower took its new replicas to show each cell's end.

**Fix.** The index has the damage, and the report names the friend. A follower with a damaged log counts what that shows it to have seen, and says that it cannot tell of any cell.

**Cost.** Both say so for as long as the damaged log is kept in the folder. The index has one more field.

**Test.** `losses::a_friends_damaged_log_is_told_to_the_founder_and_to_that_friend`, which failed before.
