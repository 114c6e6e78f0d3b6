# Bug 155: two stale hosts keep a lone voter from recruiting

**Found by** the swarm, seed 2000400180. [suspects.md](suspects.md) had it with one such host, which does no lasting harm.

**How it showed.** Two members of a cell were away while all their fellows left for good, and the only vote went to a peer whom they had never known. The world then grew past nine again. With the two back, nobody
believed the true voter. It ran, but could not recruit, and other players were told to wait for the former voters.

**The cause.** A peer believes that somebody is a voter on the word of two who name each other. The stale hosts are two such, and the true voter has nobody to second it until it has recruited.

**Not mended.** Those in reach see the same in another past: the cell is frozen with its voters away, and a former member has made up a later roster from its copy of the log. Changes of a roster are not signed, so nothing
tells the two apart, and to believe the lone witness would let that member fork the cell. A right answer comes first. Signed rosters would mend it.

**What to do.** Stop the peers whose `status` waits for former voters of that cell, for six minutes.

**The tests.** `outages::nor_do_two` is expected to fail. `it_recruits_once_they_have_been_stopped_and_their_word_has_lapsed` shows the way out.
