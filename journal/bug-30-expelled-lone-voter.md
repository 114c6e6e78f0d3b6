# 30: an expelled peer kept the only vote

**Found by** the review at `ac880b5`.

**How it showed.** Of two peers the one who stays longer votes alone. It went on doing so after it had been expelled, and took the world along when it left.

**Cause.** `outstays` compared only their habits.

**Fix.** Whoever has been expelled stays less long than anybody who has not. So it promotes the other and hands over, and is then removed.

**Test.** `an_expelled_peer_that_votes_alone_hands_its_vote_on`.

**Cost.** None. A lone voter that runs altered code can still keep its vote, like any majority.
