# 208. A player who had gone on was led back to the end that was given up

**Found by** the tester of [bug 196](bug-196-given-up-voter-takes-the-era.md), once. A developer confirmed it.

**How it showed.** A player saved actions in the history that went on. After a restart her peer met the holder of the lost end first, and she was served that, without her actions.
Her replica had still been unconfirmed, and took his log. Among twelve peers it also happened to one who did not host the cell.

**Cause.** Only a peer's own replica ruled an earlier era out.

**Fix.** So does what its clients have been shown, which is written down as soon as its era rises (`env/eras.rs`). The peer takes neither a route nor a log from an earlier era, and raises `forked` if it meets a
coordinator of one. An unconfirmed member also takes no log of an earlier era than another that has answered it.

**Tests.** `given_up::a_voter_whose_player_went_on_before_its_replica_did_is_not_led_back` (gone since `ef464858`) and `those_who_went_on_keep_their_history_in_whatever_order_all_return` (gone since `ef464858`).

**Cost.** One write for each cell after a loss. If the history that went on is lost in its turn, or was a lie, the peer waits for it until its owner says `vouch --accept-loss`.
The disk keeps this for the last 64 cells that were shown.

**A tester of the fix** found that the peer's own replica was exempt. Where the lost end had a majority of its own, that led the player back. It now gives no route either, takes no part in its group, and raises `forked`.
The story then showed that such a replica, as a coordinator, had fed its own player the lost end under the new epoch. A feed now drops its mirror at a later era, and takes nothing more from an earlier one
(`given_up::nor_does_a_peers_own_replica_of_the_lost_end_lead_its_player_back` (gone since `ef464858`)).
