# 201. A caller at six addresses held every session that a peer would answer

**Found by** a tester of SECURITY.md's sentences, whose keys without a lineage held 640 sessions from one address.

**Seen.** Six addresses that posed as forwarders took all 3,840 sessions that callers may have. No admitted peer could then call the victim.

**Cause.** Sessions went to whoever came first, and stayed for as long as they were used. Beside that, a link outlasts its session by half a minute, so callers who came and went could fill the
table of links, and a new caller was then ignored though it had a session.

**Fix.** When there is no room, a caller that has proven its address takes the place of a session whose peer is neither admitted nor a partner (`link/src/transport/callers.rs`). It is the oldest of the
payer that has most such. One that is less than ten seconds old gives way only to a payer that has fewer, so a newcomer has the time to show its lineage. A full table of links forgets the strangers that have no session.

**Tests.** `callers_who_pose_as_forwarders_at_a_few_addresses_give_way_to_newcomers`, `callers_at_any_number_of_addresses_give_way_in_time_and_those_who_belong_never_do` and
`callers_who_have_come_and_gone_leave_room_for_a_link_to_the_next`, in `link/src/transport/tests/floods.rs`.

**Cost.** A call to a full peer takes one more round trip, and a look at every session. An invited attacker can still give each of 3,840 keys a lineage, until it is expelled.
