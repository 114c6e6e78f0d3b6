# 182. An expelled peer raised the alarm of two histories

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** With a member id that it still knew, an expelled peer without a seat raised `forked` at a host whose group had a coordinator.

**Cause.** A group compares histories before it asks who is a member, and the gate asked for admission only of those who claim a later roster.

**Fix.** The gate also asks it of a peer outside the roster whose message shows another history.

**Test.** `pretenders::an_expelled_peer_raises_no_alarm_by_the_member_ids_that_it_knows`.

**Cost.** A true alarm can wait a round trip for its sender's lineage.
