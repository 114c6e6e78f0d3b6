# Bug 135: a history that was given up outdated the folder that went on

**Found by** a tester, on real processes.

**How it showed.** Ann, the only voter, accepted a loss while Bo was away with more of the lost history than she had since written. Whenever she started while he was online,
her current folder was called `outdated`, and every cell waited.

**Cause.** The poll compared bare indexes and versions, whatever history they were of.

**Fix.** The question names the era of each log's last entry. What a replica, the note of a former one or a player knows of an earlier era is left out of the answer.

**Test.** `given_up::a_history_that_was_given_up_does_not_outdate_the_folder_that_went_on` (gone since `ef464858`).

**Cost.** The question and the record of former cells have an era for each cell: one byte, or five after a loss.
