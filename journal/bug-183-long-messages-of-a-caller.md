# 183. A caller's long messages stalled a peer

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** One poll of 16 MB from a caller cost 1.4 s and 452 MB. Its heartbeats were bounced in the top class, and so took a whole uplink.

**Cause.** Every message was decoded before its sender's standing was looked at, and a bounce asked for none.

**Fix.** More than 256 KB is read only from the admitted, from members of our groups, and from those whom a route names. While the uplink is backed up, only the admitted are bounced.

**Test.** `pretenders::a_callers_poll_is_not_answered_if_it_names_more_cells_than_anybody_hosts`. For the bounce, `a_callers_heartbeats_are_bounced_only_while_the_uplink_has_room` (100,000 of 100,000 without it, and some 650).

**Cost.** A long message from a peer that is none of these is dropped, and counts when it is repeated after its sender's lineage.
