# Bug 31: `doctor` made invites

**Found by** the review at `ac880b5`.

**How it showed.** Each run recorded a real invite, until nobody could be invited. For a newcomer it failed after twelve seconds, with no advice.

**Cause.** It asked for an invite only to learn some addresses.

**Fix.** `status` has those, as `contact_addrs`, and `doctor` asks for nothing else.

**Test.** `invitations::the_doctor_makes_no_invite_and_advises_a_newcomer_who_reaches_nobody`.

**Cost.** One more field in `status`.
