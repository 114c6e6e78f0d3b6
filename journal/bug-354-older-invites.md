# 354 and K17. An expelled key came back by an older invite

**Found by** a tester, which is a model, in a check of faults known only by reading.

**How it showed.** After forty expulsions, 8 of 12 keys that were called expelled got in by spare invites.

**Cause.** An invite showed what its maker knew by a Bloom filter of 64 bits, and a false hit passed for a pardon.

**Fix.** Each expulsion has a signed date, later than all that its signer knew of. A permit has the latest date that its maker knew of (`lineages/expulsions/pardons.rs`). Both fit the formats of protocol 22: the date is a second expulsion, of an invite that nobody has, and six bytes of the permit's share. An invite without a date pardons only if no other known expulsion can have set the filter's bits.

**Cost.** Two records for each expulsion. Peers of protocol 22 count both towards their 1,024. In a world with expulsions the cell's half of an invite's key has 80 secret bits, not 128. After many expulsions, a maker on protocol 22 may be unable to pardon.

**Tests.** `old_invites::no_expelled_key_returns_…`, which failed before, `a_later_invite_pardons_…`, and `expulsions::tests::no_older_invite_passes_…`. The tester's script holds.

## Left

An expulsion that protocol 22 signed has no date, and a coordinator of protocol 22 reads none. Both go by the filter. To refuse every doubtful hit would leave such a key with no way back. `nor_does_one_if_the_expulsion_has_no_stamp` is expected to fail. By reading, an undated invite can also pass on the bits of an expulsion that has since been dropped.

## Since protocol 24

No peer signs an expulsion without a date any more, so every invite that is made now is later than all of those. Its permit says so, by another two bytes before its date.
An invite of an earlier release pardons an undated expulsion only if no other can have set the filter's bits (`expulsions/legacy.rs`). The expected failure now passes, and also demands that a new invite pardons each of the 59.
