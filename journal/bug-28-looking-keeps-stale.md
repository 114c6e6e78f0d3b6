# Bug 28: a client that kept looking kept its player stale

**Found by** the review at `ac880b5`.

**How it showed.** After a short cut, a client that looked ten times a second kept the view stale and every action refused. One that looked
once a second hid a crossing that the peer had missed.

**Cause.** Each `look` began a new knock. Only the last knock's welcome lifts the stale mark, and it was never the last when it came. Each
also set back the count of unanswered knocks, which leads to the avatar's home.

**Fix.** A client that asks while a knock is under way waits for the next one, which is made when that one is answered
(`Player::ask_for_a_client`).

**Test.** `views::a_client_that_looks_faster_than_the_cell_answers_…` and `views::a_client_that_keeps_looking_…`.

**Cost.** A look that overlaps another may take up to one round trip longer. Overlapping looks share an entry.
