# Bug 78: a transfer number that was given out again destroyed the avatar

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**How it showed.** By reading. A cell that has gone back in time numbers its departures from where its old disk stood. A destination that did not go back took those for
repetitions and confirmed them, and the source gave up the avatar.

**Fix.**
- `vouch --accept-loss` moves the cell into a new *era*: its epoch leaps by a random number of millions. A destination keeps each era's numbers apart, so crossings go on.
- If nobody noticed the rollback, the destination confirms only what it knows that it has taken: the same number, epoch and player. For another departure under that number it raises
  the `forked` alarm. For a number that it has finished with it says nothing, since no true source waits for that answer. The avatar then stays on its way, and is not destroyed.

**Tests.** In `cell/border.rs`: `numbers_that_are_given_out_again_after_a_loss_was_accepted_are_taken_once_more` and
`a_delivery_from_another_history_is_never_taken_for_a_repeated_one`. And `restarts::a_history_that_gives_up_its_end_goes_on_in_another_era` (gone since `ef464858`).

**Cost.** About 35 bytes in a cell for each source. Epochs are long numbers after a loss was accepted. After an unnoticed rollback, an avatar whose number was finished with waits without an alarm.
