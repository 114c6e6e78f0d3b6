# 93. The senders that a forwarder made up were not all charged to it

**Found by** reading, and listed by the review as a suspect: "a lying forwarder has three ways to do harm".

**Seen.** One address took 1,369 sessions, and could have gone on to take all. Forty made-up senders with 4 MB each cost a friend with 8 MB its session.

**Cause.** Handshakes and sessions were charged to the forwarder's key, and an address may have 64 keys. A session was counted by its present path, so one that
began through the forwarder and went direct was counted for an address whose limit it had never met. And each sender counted by itself as a hoarder of memory.

**Fix.** Each session has a `Payer`: an address, for itself or as a forwarder. A session that goes direct changes its payer only if the new one has room. When memory is short,
the payer that holds most loses a session.

**Tests.** `a_forwarder_gets_no_more_sessions_by_having_many_keys_or_by_taking_its_senders_direct` and
`what_a_forwarders_senders_hoard_between_them_does_not_cost_a_friend_its_session`, in `link/src/transport/tests/floods.rs`.

**Cost.** Forwarders in one house share one allowance.
