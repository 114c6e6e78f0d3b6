# 376. In another game, an overlong action ended as unknown

**Found by** a tester (a model), on real processes.

**How it showed.** `marbles act` with 30,000 letters printed `unknown` after 13 s.

**Cause.** The peer answered with an error that named no request.

**Fix.** It is refused `too_long`, under its id.

**Cost.** One more refusal in the client protocol, which Driftmoor itself never gives.

**Test.** `rules_18::an_action_that_is_too_long_for_any_game_is_refused_at_once`.
