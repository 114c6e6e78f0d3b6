# 380. The digits that `bans` shows were refused

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** `ban` and `erase name` asked for the whole key.

**Cause.** A ban keeps 16 digits, and the commands looked only among whole keys.

**Fix.** The whole key is sought in the tree of invites. `ban` needs no more than the digits.

**Cost.** A walk of that tree, for such digits only.

**Test.** On processes, `moderation::the_digits_that_bans_shows_…`. The tester's script holds.

**Left.** No invite lists a public link's later guests, so for those only `ban` and `unban` take the digits.
