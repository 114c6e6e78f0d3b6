# 244. A guest's one word locked a player out while her cell changed its coordinator

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A guest without a seat repeated the claim and the word of bug 226 while the island's coordinator was killed. The player was out until she restarted.

**Cause.** `Host::gainsays` needed a coordinator.

**Fix.** `Forked` and `Fenced`, which end a session, are not taken from outside the roster for the first ten seconds without one either, if a majority is in reach.

**Test.** `pretenders::nor_by_saying_so_while_the_cell_elects`.

**Cost.** A player whose replica has been left behind may hear either ten seconds later.

**Limit.** Other answers were still heard during an election: see [262](bug-262-other-words-in-an-election.md). All are where the replica has no majority in reach.
