# 1271. A killed `refound --from` could not be repeated

**Found by** testers, which are models, on real processes.

**How it showed.** It was refused: "copies is left from an earlier world".

**Cause.** The peer writes `copies/` before the founding is final, and the next try removed only the log.

**Fix.** It removes all that an unfinished founding has written of its world.

**Tests.** `folder::tests::a_founding_that_was_killed_…`.
