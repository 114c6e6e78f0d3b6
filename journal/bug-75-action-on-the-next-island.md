# Bug 75: an action that a crossing overtook was done on the next island

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**How it showed.** It was suspected from reading. With its first copy lost, a `claim` that was asked for on one island claimed the next.

**Cause.** An action named no cell, and was sent again to wherever the avatar was.

**Fix.** An `act` may name its `cell`, and is refused `left_the_cell` in any other, by an entry in the log. The page names it, and so does
the command line when it has looked. For other clients the peer binds what is open when a crossing is saved, if the game calls it local
(`Game::is_local`). It forgets that at a restart.

**Test.** `requests::an_action_that_a_crossing_overtakes_…`.

**Cost.** One optional field, and one more refusal.
