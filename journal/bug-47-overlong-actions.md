# 47. An action of 250 KB was replicated before it was refused

**Found by** the review at `ac880b5`.

**Seen.** Each such action stopped its cell for 2 to 4 s, and on thin lines deposed the coordinator.

**Cause.** Only the rules knew how long an action may be, and they see it after the log.

**Fix.** `Game::check_length` tells it without the cell. The player's own peer answers `too_long` at once, for `post` as for `act`, and a coordinator
drops what an altered peer sends all the same. Whatever a game says, the platform carries no action of over 17 KB (`game::MAX_ACTION`). In Driftmoor only a
writing, a mural or a patch may have over 1 KB.

Long actions that are allowed, but exceed their player's share of the uplink, were dropped in silence and so ended `unknown`. The coordinator now says `NotYet` of each
such copy, and one whose turn never comes is refused `overloaded`.

**Tests.** `costs::an_action_that_is_too_long_for_any_cell_is_answered_at_once_and_reaches_no_log` and `long_writings_whose_turn_never_comes_are_refused_and_not_left_unknown`.

**Cost.** A name that is padded with a kilobyte of spaces is now too long. Such an answer comes even while the cell is frozen, and uses up no id. There is one more kind of message.
