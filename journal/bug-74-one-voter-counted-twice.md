# 74. A thaw counted one voter as often as a log named it

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**Seen.** Suspected from reading. A voter that lied could name itself nine times, and end a thaw with one key.

**Cause.** `Thaw::needed` counted the entries of the manifest's list.

**Fix.** A manifest that names a peer twice is refused.

**Test.** `cell::custody::tests::a_voter_that_is_named_twice_counts_for_nothing`.

**Cost.** None.
