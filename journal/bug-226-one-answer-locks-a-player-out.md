# 226. One false claim and one answer locked a player out until she restarted

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A guest without a seat made the claim of bug 180, and then said `Forked` or `Fenced`, or fed the player a later era. Her own replica had a coordinator all the while.

**Cause.** The false route lapses only when the own replica is next asked, and one word of a believed voter ends a session.

**Fix.** While a peer's own replica has a coordinator and a majority in reach, it takes no answer and no feed's assignment in that cell's name from outside its roster (`Host::gainsays`).

**Test.** `pretenders::nor_by_one_more_word_in_that_cells_name`.

**Cost.** A replica that has been left behind unawares costs its player a hail and a second knock.
