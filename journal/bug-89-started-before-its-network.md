# Bug 89: a lone peer kept the address that it started with

**Found by** the review at `ac880b5`, as a suspect.

**How it showed.** A peer that started before its network, with nobody else online, went on naming 127.0.0.1 in its invites. One whose machine got another address named the old one.

**The cause.** The machine's address was read once. After that, only other peers could correct it.

**The fix.** Unless an address is advertised, the shell looks up its route every two seconds, and tells the peer of a change (`Input::Listening`).

**The test.** `routers::discovery::a_lone_peer_that_started_before_its_network_invites_to_the_address_that_it_has_now`.

**The cost.** A few system calls every two seconds, and no packet.
