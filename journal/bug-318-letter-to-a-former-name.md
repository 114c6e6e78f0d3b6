# 318. `act letter` went by a friend's former name

**Found by** a tester (a model) who followed the manual.

**How it showed.** Bob became Rob, and Cy became Bob. A letter to Rob was refused, and one to Bob went to Rob.

**Cause.** The mailbox's name replaced the present one.

**Fix.** A player fits by either. A name that fits two is refused, with their present names and keys.

**Cost.** Such a letter needs a key.

**Test.** `letters::a_friend_fits_by_the_name_on_the_island_and_by_that_in_the_mailbox_and_a_name_that_fits_two_is_refused`.
