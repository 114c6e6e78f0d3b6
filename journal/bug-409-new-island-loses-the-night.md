# An island first entered just before a crash lost the night

**Found by** a tester (a model). Twelve hours later its clock had not moved.

**Cause.** A new replica's clock was written down only up to ten seconds later.

**Fix.** The clocks that have come since all were last written have a record of their own, which goes to the disk with the replica.

**Cost.** A few bytes with each new replica.

**Tests.** `island_clocks::an_island_that_was_first_entered_…` counted 0.2 s of 600 before.
