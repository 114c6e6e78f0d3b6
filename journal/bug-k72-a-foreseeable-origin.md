# K72. Another user of the machine gets the token

**Found by** a developer, while mending [87](bug-87-page-from-whoever-holds-the-port.md). **Not mended,** and no code was tried. Quorums have no part in it.

**What the peer cannot do.** A browser trusts a plain HTTP page by its host and port. While the peer is away another user can serve both, and nothing that is done at such an origin mends that: 87 has the trials.
Nor can a peer that is not running keep somebody's own client from sending the lasting token to whoever holds the port.

**Not covered.**

- That the origin is foreseeable. A peer that listens on all addresses could still give a local browser a name under `.localhost`, and TLS would serve elsewhere.
- That the lasting token is accepted in a request at all. Refusing it would make every client ask for the peer's proof, and break those that do not.

**Test.** `site::a_page_at_another_address_has_an_origin_that_nobody_can_foresee_too` is expected to fail. It checks the origin, and does not play out the theft.

**Read, and not tried.** `--http` takes only loopback addresses. A name under `.localhost` needs the port on `127.0.0.1` and `::1` too, so peers that share a port on different addresses would no longer start.
