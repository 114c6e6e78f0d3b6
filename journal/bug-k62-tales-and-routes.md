# K62. Tales of later disks cost a write each (mended), and routes can be diverted (open)

**Found by** a reader of the code, which is a model.

**How it showed.** 400 tales in 20 s cost the coordinator 400 writes.

**Cause.** News of an incarnation cannot be checked, and must be on disk before the member speaks again.

**Fix.** Each sender has credit for twenty pieces of news, and gains one a second. Beyond that its messages are dropped whole. To the protocol that is a loss, so the model needs no change.

**Cost.** An honest member that passed on over twenty at once would be unheard for a second.

**Test.** `liars::a_flood_of_tales_of_later_disks_costs_a_write_a_second`, which failed before.

## What is left

- **Routes.** One voter can name a huge epoch, which no true word outdoes. A route that changed only on a certificate would end that, at a chain of signatures for each peer and change. So a fix is possible, and was not built.
  `so_it_does_if_that_is_its_home_or_its_own_cell_and_the_liar_votes_there_too` is expected to fail. Two lies with which we tried to hold up a crossing did not.
- **Elections.** A voter that says that it misses the coordinator is like one that does, and the one that a majority needs must be heard.
- **Twins.** A member must believe one fellow about a later disk, since that may be the only one who has met it. A signature on each incarnation would stop made-up ones, but not from an earlier release.
- **Copying.** Holders who do not answer are like holders who have left.
