# 10. An expelled peer without a seat had a small world erased from every disk

**Found by** the review at `ac880b5`.

**Seen.** Three friends came online one at a time. An expelled peer told each that it was now the whole group of every cell, and that their
history was part of its own. Each erased all its replicas. A guest without a seat could do the same, and a former member could do it with the
member ids that it still knew.

**Cause.** A lone witness was believed with any lineage, against the victim's own replica, and one `Compatible` erased that replica.

**Fix.** Two things.
- *The gate.* `Compatible`, and any group message from a peer that claims to have joined since, need admission. An expelled lone witness is
  believed in nothing but its offer of a seat, gainsays nobody, and cannot renew a route that names it.
- *One word erases nothing* (`host/orphans.rs`). The replica runs on. Only when an image comes to fill a new seat is it set aside, in one
  record on the same shelf, and it is taken up again if that seat is lost. Two voters' words erase it, but not among nine or fewer, where
  the first could have seated the second.

No proof was to be had instead: a genuine group can consist of one voter of whom the replica has never heard.

**Tests.** In `outsiders::`, `an_expelled_peer_cannot_have_replicas_given_up_by_passing_for_their_group`, the two after it, and
`a_replica_that_gives_way_on_one_peers_word_is_set_aside_and_not_erased` (gone since `4d398a33`).

**Cost.** A new record, and the disk for up to four old replicas of a cell, for as long as the peer has a seat there. A peer's old replica does not
follow a group that has only expelled members whom it never knew, so such a group cannot hand the cell to that peer.

**Limit.** An admitted liar that serves a whole cell of its own making still takes the place of the true one on a lone friend's machine
(SECURITY.md, exceptions 1 and 2). The true replica is then kept, but no command brings it back while the false one stands.
