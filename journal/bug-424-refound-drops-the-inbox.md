# 424. `refound` dropped the moderators' inbox

**Found by** a tester, which is a model, on the real program.

**How it showed.** The last one to leave refounded in her own folder, was told that nothing was lost, and had no reports.

**Cause.** Each cell's records were made afresh, and the inbox was not put back.

**Fix.** It comes from the newest copy of its cell that is not redacted. If there is none, or a redacted one is later, the report says that reports may be gone. A friend sends its own to a founder who is of the staff. Any other founder would learn who has reported whom, and so would a backup's reader, so those get none. `new --from` has other moderators, so it leaves the inbox out and says so.

**Test.** `a_successor_has_the_inbox_of_a_folder_and_says_that_a_backup_has_none` and `a_friend_gives_the_inbox_to_a_founder_who_is_of_the_staff_and_to_no_other`, in `node/tests/processes/losses.rs`.

**Cost.** One more replay of one cell.
