# 326. An upgraded world never opened if one voter was behind

**Found by** a tester, which is a model, on real processes.

**How it showed.** A world of `aef3d4e` had a voter that had missed a change or a checkpoint. After the upgrade all stayed unconfirmed with everybody online, or a bare majority stayed frozen.

**Cause.** The laggard dropped every message of a later configuration, and every snapshot, for want of certificates. The old release had made none, and the majority that could sign the first needed the laggard.

**Fix.** A stored log trusts as its own release did, in a group of any size (`group/src/certificate/stored_logs.rs`). Until its first certificate it takes later configurations, also from voters whom it has never heard of.
Until its first certified checkpoint it takes a snapshot's state. Acknowledgments must still be signed.

One that has caught up on trust lacks the certificates made meanwhile, which a third voter may need from it. So it asks for them, with the new message `WantPast`.

No model was changed: the guard only drops messages, and the models already allow both their loss and their delivery.

**Test.** `group/tests/stories/stored_logs.rs`. One story there stops 150 groups at random moments.
`among_five_a_stored_voter_that_is_behind_waits_for_the_others_to_sign` (gone since `5c883cf9`) demanded the freeze. `once_it_has_a_certified_checkpoint_a_stored_voter_takes_no_state_and_no_voters_on_trust` replaces it.

**Cost.** Until those certificates reach it, a stored log can be given a false one by a lying member or former member, as in the release that stored it.
