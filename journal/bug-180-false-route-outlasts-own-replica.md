# 180. One false claim locked a player out for five minutes

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** Among three friends, a guest without a seat said once that it was the group of a player's island, and left. She could not play for 299 s, though her own
replica had a coordinator.

**Cause.** The guest was believed as a witness, and a route gives way only to a later roster or epoch. The liar's were higher than any true one.

**Fix.** A route that rests on witnesses lapses against the peer's own replica, if that has a coordinator and a majority in reach (`Routes::prefer_own`).

**Test.** `pretenders::a_guest_who_passes_for_a_cell_does_not_lock_out_a_player_whose_own_replica_has_a_coordinator`.

**Cost.** A replica that has been left behind unawares costs its peer one question to its old coordinator.
