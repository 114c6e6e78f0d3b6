# 250. A stranger's false era shuts a player out

**Found by** a reader of the documents. It came with the fix of bug 208.

**How it shows.** An invited peer with altered code passes for a cell while its hosts are out of the victim's reach, and answers one request in a later era. The victim then shuns the true cell, even after a restart.
Its owner's `vouch --accept-loss` ends that, and gives up nothing where the cell has other voters.

**Cause.** An era that has been shown is written down, whoever showed it, so that a player is not led back to an end that was given up.

**Why it stayed open.** The mend would be to keep an era only if the peer's own replica, a fellow of that, or two witnesses bear it out. But an honest voter who goes on from an old backup has none of those, and
its friend would then lose sight of saved actions. [No design can tell the two apart](unavoidable.md#a-later-era-on-one-peers-word).

**Tests.** In `false_eras::`, `nor_is_it_shut_out_by_one_who_has_made_an_era_up` (gone since `ef464858`) is expected to fail. `a_player_is_not_led_back_from_an_era_that_one_stranger_to_its_replica_has_shown` (gone since `ef464858`) is the honest case,
and `its_owners_word_lets_it_in_again_and_gives_up_nothing` (gone since `ef464858`) the way out.

**Since then.** It went with `vouch --accept-loss`, as did its tests: see [successor worlds](successor-worlds.md). No shown era is written down any more. Only the era of a peer's own replica rules a route out.
