# 168. An expelled peer could set a peer's idea of its own address

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A peer that sent no message after its expulsion, only the links' frames, was still chosen to help with trials, and named any address. It is bug 92 by another door.

**Cause.** The links keep their own note of who is admitted, and it was renewed only when a message came.

**Fix.** Whoever learns of an expulsion tells the links as it tells the routing table (`gate::shut_out`). The expelled then count as callers, even to a lonely peer that had dialled them.

**Test.** `impositions::an_expelled_peer_that_sends_no_message_is_not_asked_where_a_peer_is`.

**Cost.** None.
