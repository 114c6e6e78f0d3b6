# 236. A player was locked out after a loss that was accepted in only some cells

**Found by** a tester, on real processes.

**How it showed.** After Ann's backup Bo sailed from one cell to another. She put the backup back, got his later log of the first cell, and accepted the loss in the second. His avatar was in no cell,
and his key never played again. `doctor` called it a bug.

**Cause.** One cell had his departure, confirmed, and the other had given up his arrival. Nothing followed from a trail that ends in a cell without the avatar.

**Fix.** A player at such a dead end, who knows of a loss, has the avatar's home search for it (`coordinator/search.rs`).
- The home asks the last 16 cells that the avatar was in, the one that the player remembers, and every cell that those name. A cell remembers where the last 64 players who left it went.
- The player is led to the copy with the most crossings. If all have answered and none has one, the home makes a new, empty avatar.
- No timer decides that. A home now hears of a crossing only once it has been delivered, so an avatar that is long on its way is never taken for lost.

**Tests.** `partial_losses::a_player_whose_arrival_was_given_up_gets_a_new_avatar` (gone since `ef464858`), `he_gets_the_old_one_if_a_cell_on_his_way_has_it_again` (gone since `ef464858`), `an_avatar_is_found_though_its_home_and_its_player_have_forgotten_where_it_went` (gone since `ef464858`),
`among_many_peers_too_…` and `after_a_loss_an_avatar_that_is_long_on_its_way_is_waited_for` (gone since `ef464858`).

**Cost.** Up to 2.3 kB in a cell's state, and up to 80 bytes at its home for each avatar. Three more kinds of message. The search waits for every cell that it asks.

**What is left** is what the owner gave up. A cell that gives up a departure has the avatar again, beside the one that sailed on. The player plays the one that its peer remembers, and the other stays offline until he sails there
and takes its place (`a_player_whose_departure_was_given_up_…`). Neither can be erased, since either may have saved actions since. A copy that no cell leads to any more is not found, and stays offline beside the new avatar.

Both copies have what he carried, and both can be used. That breaks promise 3, though only after `--accept-loss`, which says that it gives that up. When the two meet he has each item once ([256](bug-256-copies-that-meet-double-their-items.md)).
But one that he has parted with meanwhile comes back, which [cannot be ruled out](unavoidable.md#an-item-whose-departure-was-given-up).
