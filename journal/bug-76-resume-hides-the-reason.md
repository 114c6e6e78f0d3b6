# Bug 76: a subscriber that resumed was told only `stale`

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**How it showed.** It was suspected from reading. A client that came back with `resume` was never told that its player was expelled, or
playing elsewhere.

**Cause.** `waiting` was sent only to a subscriber without a view.

**Fix.** It is sent to all, unless it only says that the cell on show is being sought.

**Test.** `views::a_client_that_resumes_is_told_why_…`.

**Cost.** None.
