# One wrong clock made followers drop everybody's expulsions

Found by a tester, which is a model.

**How it showed.** A player whose date was a day ahead expelled his guest. A follower then brought no later expulsion, though it was from before the founding.

**Cause.** A stamp is a logical clock, which any member pushes on. It was compared with a date.

**Fix.** [A date alone cuts nothing off](bug-469-old-worlds-expulsion.md).

**Test.** `standings::a_wrong_clock_costs_no_expulsion`, which failed before.
