# Bug 101: after one goodbye, every later backup was refused

**Found by** a tester of the operator's tools, on real processes. It came of the fixes of bugs [6](bug-06-worse-backup.md) and [11](bug-11-member-ids-in-a-snapshot.md) together.

**How it showed.** With no fault, `backup FILE` said that the file had more of a cell than the world did: 49 times of 51 in a world whose friends came and went.

**Cause.** Two copies are of one history if their hash chains agree where each epoch opens. A snapshot's chain was computed from its entries, out of which the member ids had been cut.

**Fix.** A redacted snapshot carries the openings as the replica had them.

**Test.** `votes::a_backup_from_just_after_a_goodbye_may_be_replaced_by_a_later_one`.

**Cost.** A few hundred bytes in a snapshot, whose format changed.
