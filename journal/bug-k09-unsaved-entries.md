# K9. Entries that were never saved, and a damaged log's end

Both were left from [bug 282](bug-282-copy-never-renewed.md), which a tester, a model, had found.

**A damaged log.** What it had reached was compared with the copies by index alone. So a longer copy of an earlier epoch hid a loss, and a shorter one of a later epoch showed one where there was none.
The epoch of its last entry now comes first, and what it knew to be committed still counts by index (`group::records::Reached`).
`a_longer_copy_of_an_earlier_epoch_does_not_hide_what_a_damaged_log_has_lost` has both cases, and failed before. It costs a few bytes in a backup of a damaged folder.

**Unsaved entries cannot be told from saved ones.** A follower writes an entry, answers, and is cut off for good. In one run its answer arrives and the player is told `saved`.
In another it is lost, and the next coordinator goes on without the entry. The follower's folder is the same in both, and so is a coordinator's that stops before it has written its commit index.
To drop the entry loses a saved action in the first run. To keep it makes an action happen whose outcome was `unknown`. It is kept, and [the report says so](bug-379-unsaved-entries.md).
A copy with a committed entry of a later epoch settles it. `a_successor_of_a_deposed_coordinators_folder_has_nothing_that_was_never_saved` is the expected failure.
