# Bug 461: the judge missed a lost line of chat

**Found by** CI. `planted::skipping_the_fsync_is_caught` reported no violation with its bug planted.

**Cause.** The line was acknowledged as version 6, and the first view after the power cut was version 7. The judge let one event that nobody saw explain any change to the chat.

**Fix.** A later view must keep the earlier one's lines, but for those that new ones can have pushed out.

**Cost.** The judge is not told of a moderator's requests. An erasure of chat that no client sees now counts as a loss, as that of a page already did.

**Test.** That story, unchanged, and the judge's `events_that_nobody_saw_do_not_explain_a_missing_line_of_chat`.
