# 380. The digits that `bans` shows were refused

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** `ban` and `erase name` asked for the whole key.

**Cause.** A ban keeps 16 digits, and the commands looked only among whole keys.

**Fix.** The whole key is sought in the tree of invites. `ban` needs no more than the digits.

**Cost.** A walk of that tree, for such digits only.

**Test.** On processes, `moderation::the_digits_that_bans_shows_…`. The tester's script holds.

**A public link's later guests** are in no invite's list. So `ban` keeps the last thousand whole keys in the folder's `banned-keys`. `the_digits_of_a_banned_key_that_no_invite_lists_are_taken_too` failed before.

**Bans by the page or a program.** The peer now writes that file, for any client. `so_are_those_of_one_that_this_command_line_has_not_banned` failed before. On a stalled disk a ban waits up to a second for it.

**Left.** Such a guest whom another moderator has banned: `so_are_those_of_one_that_another_peer_has_banned`. No message has the whole key. A home cell follows from the hash of the whole key, so the digits lead to no cell that could be asked.

**Since then** a ban [is filed with the root](rulings-in-the-root.md), with the whole keys of up to a hundred of its players. The root keeps the latest 490, and the commands ask it for digits that nothing else explains. That expected failure now passes.
