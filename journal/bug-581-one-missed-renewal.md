# 581. One unanswered renewal ended a lease

A NAT-PMP router missed one renewal, with 19 minutes of the lease left. The peer took its port for closed, and an invite that was made then led only to its own network.

The cause is that of [580](bug-580-the-outside-port-walks.md): the peer knew only how its last request had ended. A lease now stands until its own end (`43ed38a9`).
The test is `an_unanswered_renewal_does_not_end_a_lease`.
