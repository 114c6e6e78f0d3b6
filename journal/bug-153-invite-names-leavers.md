# Bug 153: an invite named peers that were saying goodbye

**Found by** the swarm, seed 401187.

**How it showed.** Two thirds of a world quit together. An invite that was made six seconds later passed over an open peer that was staying, and its guests never got in.

**The cause.** A peer that says goodbye still answers, so it ranked as online.

**The fix.** It ranks as away.

**The test.** `routers::an_invite_names_open_peers_that_stay_before_those_who_are_saying_goodbye`.

**The cost.** None.
