# Bug 84: the launcher never showed what a refounding lost

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**How it showed.** By reading: BACKUPS.md says to read the report before inviting anybody, and the launcher left it in a file.

**Cause.** The page took only the verdict on reach from the peer's output.

**Fix.** The world's card shows each loss in the report, until that peer next starts.

**Test.** `the_launcher_finds_every_loss_in_a_report_and_nothing_else`. That tests only the reading of the report, and passed with the fix undone.
So "a backup is downloaded…" in `web/test/launcher.test.ts` now looks for a loss on the card, and was seen to fail without the fix.

**Cost.** Nothing.
