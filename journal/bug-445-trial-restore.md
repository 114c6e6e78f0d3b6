# A trial restore cut a friend off from the running peer

Found by a tester, which is a model.

**How it showed.** After `refound --from` on a second machine, a friend could save nothing, and took the running peer for down.

**Cause.** While a link is kept for a twin that says goodbye, the other's handshake was ignored, but its session opened. A session never validates its own path, so the link stayed with the machine that had gone.

**Fix.** That session's next datagram counts as its first. A first guess, that the wrong session was sent on, could not be reproduced.

**Cost.** Eight bytes a link.

**Test.** `liveness::of_two_machines_with_one_key_the_one_that_stays_…`.
