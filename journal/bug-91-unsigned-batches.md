# 91. A relay could make its child keep 256 batches of 16 MB

**Found by** reading, and listed by the review as a suspect.

**Cause.** A batch whose signer is not known yet is kept, since a new coordinator's batches may come before its call. They were counted, and not measured.

**Fix.** A child keeps a megabyte of them in all, and decodes no longer one from a relay. An attachment may be no longer than a chunk.

**Test.** `feed::tests::a_relay_cannot_make_its_child_keep_much_that_nobody_has_signed`.

**Cost.** None that we know. A child that drops a true batch asks for it again.
