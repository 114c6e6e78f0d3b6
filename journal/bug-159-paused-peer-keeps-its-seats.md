# 159. A peer that was paused kept the seats that it had lost, for minutes

**Found by** the outside check (`groups_are_whole_again`, in four runs), and traced by the tester who ran it.

**How it showed.** After a pause of four seconds among 16 peers, the sleeper claimed some 20 seats for three to six minutes. It called itself the coordinator of some, and renewed its copies of those from its own old log.

**Cause.** On waking each replica hails its group once. But the others had forgotten their sessions with it, so the hails were answered by resets and dropped. It had never seen those peers as down, so it did not greet them.

**Fix.** A reset of an open session is news that messages were lost, and every group that has the peer greets it.

**Test.** `outages::a_peer_that_was_paused_soon_gives_up_the_seats_that_it_has_lost`.

**Cost.** One message for each shared group after a reset.
