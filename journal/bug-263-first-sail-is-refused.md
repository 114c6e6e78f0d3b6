# 263. Once a friend was offline, the first sail to a new island was refused

**Found by** a tester, in plain use on real processes. `ac880b5` has it too.

**How it showed.** Four friends, of whom one had said goodbye. A sail to an island that nobody had entered was refused after four seconds, 27 times of 27. A second try got through.

**Cause.** In a small world every lookup also tries the absent, and waits 1.5 s for them. A birth takes several lookups in a row, and a crossing has four seconds.

**Fix.** An absent peer that has just let one lookup wait is left out of those that begin in the next 2.5 s (`overlay/src/overlay.rs`). Joining, and an orphan's search for its group, still ask all.
A tester of that fix was still refused at times, since up to three peers look in turn and each waited once. So in a small world the search for founders does not try the absent at all.

**Test.** `small_worlds::the_first_sail_to_a_new_island_is_not_refused_because_friends_are_away`, with two to eight friends and eight sails each.

**Cost.** A friend who comes back without calling may be missed by lookups for 2.5 s more.

**It stayed open** with nine to about twenty online. There, whom a peer believes rests on who its lookups did not find, so those for a cell's hosts still ask all the absent. A first fix left them out there too, and two stories of forgeries could
then no longer set their scenes. (One of them proved to rest on a race.) We did not trace the other, and kept to what is known to be safe: the refusal is true, and a second try gets through. `small_worlds::nor_is_it_among_a_dozen` is expected to fail.

**Tried again,** in that story's scene. Today one first sail in eight gets through among 10 to 18 friends, three among 20, and six among 24 or 32. Seeking founders only among those at hand changes next to nothing. Leaving the silent out of the
search for hosts as well brings it to six among 12 and three among 18, and `forgeries::so_does_that_of_one_of_a_pair_on_its_owners_word` (gone since `4d398a33`) can no longer set its scene. So neither was kept.

**Mended** without touching whom a peer believes. The parent is now asked while the search for hosts runs, so no birth waits for that to miss. The search for founders still waited 1.5 s for an absent friend
whom the others named, once for the cell and once for its parent. It now waits only if most are silent. All eight sails get through among a dozen.
