# Bug 82: a replica of another history was overwritten if it was over 32 elections behind

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**How it showed.** A checkpoint lists the openings of its last 32 epochs. A replica that was further behind was taken for a laggard and sent an image, with no alarm. A lone voter
has an election at every start, so that is about a month. It takes a fork to begin with, which only a fault outside the promises makes.

**A first fix** put the earlier openings into a Bloom filter of 256 bytes. It was full after a few thousand elections. And since it did not say where an epoch ended, it never
saw the commonest fork, a disk that goes back to the middle of an epoch.

**Fix.** A checkpoint's *annals* keep nine bytes of every earlier election: the index of its opening, and four bytes of its chain. Nothing smaller will do: any election may begin
a second history, so a summary that is made before the laggard is known must tell of each. An image must fit a message, so the annals hold the last 100,000, or 16,000 beside a state of 14 MB. A replica from
before those is not overwritten either. It counts as another history. `backup` had the same limit of 32 when it asked whether a new copy
continues the one in its file, and now consults the annals too.

**Tests.** `forks::nor_after_thousands_of_elections`, `a_history_that_branched_off_within_an_epoch_is_told_apart_however_long_ago`, and
`a_member_that_is_thousands_of_elections_behind_catches_up`. In `peer/src/backup`, `a_copy_of_another_history_continues_no_older_one_…`.

**Cost.** Nine bytes an election in each checkpoint and image, on disk and in memory, up to 900 KB. A true laggard that is over 100,000 elections behind raises a false alarm ([bug 254](bug-254-false-alarm-beyond-the-annals.md)).
The formats of messages and records have changed.
