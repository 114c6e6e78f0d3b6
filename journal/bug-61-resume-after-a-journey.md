# Bug 61: resuming from its own departure kept the old satchel

**Found by** the review at `ac880b5`.

**How it showed.** A client that resumed at its `departed` event after the avatar had come back was told `resumed`, and lacked what was
gathered abroad.

**Cause.** The peer looked for a departure among the missed events, and that one was not missed.

**Fix.** A client is resumed only from a version within the present stay.

**Test.** `views::a_client_that_resumes_from_its_own_departure_…`.

**Cost.** After a restart of its peer a client more often gets a view than `resumed`.
