# Bug 62: `act` judged by a stale view

**Found by** the review at `ac880b5`.

**How it showed.** A player who was cut off was told that a thing was gone, with exit code 1, while it lay there.

**Cause.** `Verb::resolve` turned words into ids by a look, and did not mind its mark. So did `act letter` with a name.

**Fix.** A stale view gives exit code 3 and the reason.

**Test.** `client_api::the_command_line_gives_no_verdict_by_a_stale_view_…`.

**Cost.** Words that need a look are not waited with until the cell resumes.
