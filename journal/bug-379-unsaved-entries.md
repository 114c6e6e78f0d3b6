# 379. A successor did not say that it took entries which may never have been saved

**Found by** a tester, which is a model, on the real program.

**How it showed.** A coordinator that was cut off logged a pick-up. Its successor had that, and reported nothing.

**Cause.** A log's last entries are applied on purpose, since they may have been saved. The report did not know of them.

**Fix.** The report names those cells, under Unsure. Entries without an event do not count.

**Tests.** `events_that_no_copy_knows_to_be_saved_are_kept_and_named`, in `peer/src/backup/tests.rs`.

**Cost.** The line may also appear for events that were saved just before a crash.
