# 44. A plain restart undid an expulsion

**Found by** the review at `ac880b5`. A member ran `join` with a second invite, for its addresses. It was expelled, restarted, and played again.

**Cause.** The folder kept the last invite that it had been given, used or not, and a peer that is not admitted applies with that one. An expulsion closes only invites that were used.

**Fix.** The folder keeps an invite only if the peer applies with it. A member takes the new one's addresses. It may have been expelled without having heard, so
it holds the invite in memory until its expulsions agree with those of an admitted peer, and applies with it only if it learns before then that it is out.

**Tests.** `invitations::an_invite_that_a_member_joined_with_for_its_addresses_does_not_undo_its_expulsion` and `a_new_invite_admits_a_player_who_has_yet_to_hear_of_its_expulsion`, on processes.

**Cost.** A player who is invited anew, and first meets a friend who has not heard of the expulsion either, must run `join` once more.
