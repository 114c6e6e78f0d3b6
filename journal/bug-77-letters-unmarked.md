# Bug 77: `letters` never said that it was stale

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**How it showed.** It was suspected from reading. `driftmoor letters` printed "No letters yet" as a fact, from a cell without a majority
too.

**Cause.** It dropped the mark of the `peek`.

**Fix.** Its last line says that the mailbox may be stale, or that it is and why.

**Test.** `client_api::the_command_line_gives_no_verdict_by_a_stale_view_…`. It was seen to fail without the fix.

**Cost.** None.
