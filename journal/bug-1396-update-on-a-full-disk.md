# Bug 1396: an update on a full disk left a folder that neither release could use

**Found by** a tester (a model), at `f4146539`.

**How it showed.** The new program saved nothing, and the old one refused the folder.

**Cause.** The key and the profile are small, and were saved in the new format at once. The log is written again in full before its first commit, for which there was no room.

**Fix.** Before it changes any file, a start that finds an earlier release's log writes a draft of that size and removes it (`store::try_room_for_update`). If that fails, it says how
much it needs and waits, as every start does on a full disk. Until then the earlier release still opens the folder.

**Not taken.** Changing only the log's header needs no room, but writes over a sector whose loss damages the whole log.

**Cost.** The first start after an update reads and writes the records once more. A disk that fills just after the trial is an ordinary full disk, and the earlier release is shut out.

**Test.** `last_release::its_folder_is_left_as_it_was_while_the_disk_has_no_room_for_the_update`.
