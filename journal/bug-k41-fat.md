# K41. On FAT each reboot made a copy

**Found by** a review (a model), from the manual's own limits.

**Cause.** Linux numbers the files of FAT afresh at each mount, and the anchor's number was part of its origin.

**Fix.** On Linux no copy can have its original's time of birth. So an anchor with both its times and another number is only suspect: the counter decides, or else `vouch`. `anchor-last` goes by its birth alone.

**Left.** A kernel that tells no birth times on FAT still makes a copy. No real FAT was tried.

**Test.** `guard::tests::an_anchor_that_has_only_another_number_makes_no_copy`, which failed before.
