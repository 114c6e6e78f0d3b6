# 54. The wall clock was read only at the start

**Found by** the review at `ac880b5`. A peer that started three days behind admitted by expired invites, long after its clock had been set.

**Cause.** `Net::date` added the time since the start to the date at the start.

**Fix.** The event loop tells the peer the date at every turn.

**Test.** `event_loop::tests::a_peer_that_started_before_its_clock_was_set_turns_away_an_expired_invite`.

**Cost.** One more reading of a clock in each turn.
