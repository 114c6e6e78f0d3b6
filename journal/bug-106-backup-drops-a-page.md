# Bug 106: `backup` overwrote the only sound copy of a page

**Found by** a tester of the operator's tools, on real processes, while attacking the fix of [bug 6](bug-06-worse-backup.md).

**How it showed.** One byte of a sealed page was damaged. The next `backup FILE` said "Missing 1 chunks", and replaced the file that had the page's writings.

**Cause.** Only the chunks of the old file's checkpoints were carried over, and the two files were compared by their logs alone. The old file may also have a whole page in its
entries, or the beginning of one in its state.

**Fix.** Chunks that the old file's entries make are carried over too. And the file is not replaced if the new one lacks a chunk of one of its cells, unless it lacked that chunk too.
Only the game could tell whether the old state has a part of a later chunk, so that is assumed.

**Test.** `backups::a_backup_keeps_the_writings_of_a_page_that_has_since_been_damaged`.

**Cost.** The old file is replayed once more. Once a newer chunk is lost for good, backups to that name exit 1 until the owner chooses another, as the message says.
