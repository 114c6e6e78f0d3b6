# K84. The platform's part of a cell had no version of its own

**Found by** a reader of the code (a model): see [platform-and-game.md](platform-and-game.md).

**How it showed.** It has not shown. A change in how the platform applies a log would have raised only Driftmoor's rules, so two builds of another game could have forked.

**Cause.** That part was guarded by `RULES_VERSION` alone.

**Fix.** `game::Platform` names how the platform applies its commands, and each cell says which it is on. The first is the default, and a game leaves it only with new rules of its own. The changes for 377 and 454 hold only on the second.

**Cost.** None. The entry's other half, that a game cannot safely charge for a crossing, is untouched.

**Test.** The two hashes in `peer/src/formats.rs` that are never renewed pin the first platform, as far as their random log goes.
