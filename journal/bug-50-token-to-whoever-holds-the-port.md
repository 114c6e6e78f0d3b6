# 50. The token went to whoever held the port

**Found by** the review at `ac880b5`. Another user listened on the port of a peer that was away. `driftmoor status` sent it the token, with which it later invited itself.

**Cause.** Clients sent a lasting secret before they knew who was listening.

**Fix.** Both libraries, and so the commands and the page, exchange proofs of the token, and the peer goes first (`client/src/proof.rs`). The peer's proof covers its port:
a player whose port is taken moves the peer, and the proofs of a page that was still open could else be passed along to it. The port is compared with the one that was first heard,
and not with the one that was dialled, so that tunnels work. The token now differs between the worlds of one key. `?token=` still opens the API.

**Tests.** `client_api::whoever_holds_the_port_of_an_absent_peer_…`, `whoever_takes_the_old_port_of_a_peer_that_has_moved_…`, `a_caller_that_cannot_answer_the_peers_challenge_gets_no_hello`, and `web/test/proof.test.ts`, which was seen to fail when the library sends the token.

**Cost.** A round trip on loopback for each connection. A page that is *loaded* from the other user is [bug 87](bug-87-page-from-whoever-holds-the-port.md).
