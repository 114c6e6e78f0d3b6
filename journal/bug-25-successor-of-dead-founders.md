# 25. A successor was committed whose founders were dead

**Found by** the review at `ac880b5`.

**Seen.** Five founders lost power just after offering their seats. Seconds later the custodian committed them, and so superseded nine good disks.

**Cause.** A visit collects seats for up to 20 seconds, and an early answer counted as a present one.

**Fix.** A roll call ends the visit. The successor is proposed only in the moment in which all its founders have answered, within two seconds of the question.
If one has not, the rest are called again, and with fewer than five the visit begins afresh.

**What is left.** Founders may go between that answer and their first election. Once a majority may have been woken, nobody can know that it has saved nothing, so that is a majority
lost for good, as in any group.

**Test.** `custodians::founders_that_vanish_after_offering_their_seats_are_not_counted_on`.

**Cost.** One round trip in each thaw.
