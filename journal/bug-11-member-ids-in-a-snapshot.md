# 11. Any player could read a frozen cell's member ids, and erase its replicas

**Found by** the review at `ac880b5`.

**Seen.** A stranger asked for a `snapshot` of the custodian, found the ward's member ids in it, and told each host that it had been removed.

**Cause.** A snapshot was the log as it stood. That names the wards' members, the children's founders, and in each change of voters the cell's own. A thaw's
`Report` gave ids to anybody too. And a group without a coordinator took `Removed` from whoever knew an id.

**Fix.** A snapshot is redacted (`cell/redaction.rs`), and a report names members by a hash. `Removed` counts only from a member of the hearer's own roster.

**Tests.** `custodians::a_snapshot_shows_no_member_id_of_a_cell_or_of_its_wards` and `a_peer_without_a_seat_cannot_dismiss_a_frozen_cells_members_though_it_knows_their_ids`.

**Cost.** A snapshot is decoded and encoded again. A member that is dismissed only by voters who came after it keeps its replica until its own lookup finds the group.
