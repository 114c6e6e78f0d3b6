# 1584. `erase name` failed for a newcomer who waits for approval

**Found by** a tester (a model), on real processes.

**Cause.** The command began by locating the avatar, and such a newcomer has none.

**Fix.** If the inbox or an invite lists the key, the command goes on to those. A key that nothing lists is still an error.

**Cost.** One more look at the inbox, and perhaps at the invites, for a key without an avatar.

**Tests.** `moderation::so_does_that_of_a_newcomer_who_waits_for_approval`, on processes, since the fault was the command's.

**Left.** 1589: in a small world each peer's list of friends keeps the name of a player who is absent, and `invites` and backups show that. Peers pass those names on, so an erasure would have to spread too.
