# 1221, 1222, 1401. Sound folders were locked for good

**Found by** testers (models).

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| 1221 | A folder was moved, and confirmed. An island that it later gave birth to alone never opened. | It had prepared a seat there before the move. Nothing lifts a seat's doubt, and the birth used it again. | A new birth gets a new seat in place of a doubted one. No copy can have filled that. |
| 1222 | A backup was tried, and the newest folder put back as `status` advised. It was `copied`. | The backup had overwritten the mark. | A folder that does not reach the mark, or is a copy, leaves the mark alone until it takes part in a group. The counter already did. |
| 1401 | The only folder ran under another name, and was `copied` once it had its first name again. | The mark of the first name was of an earlier branch. | A mark of another branch with a lower batch than the folder's own comes from no later state of it, and counts as none. Without a counter the folder is contested. |

**Weighed for 1222:** to call any folder contested whose mark is another's. Then `vouch` would open a subvolume that was rolled back under a running system, which the mark now catches.

**Cost.** If a birth was committed with the doubted seat, and a deposed parent asks for a seat after that, this founder is vacant and is replaced.

**Tests.** `births::a_folder_that_was_moved_and_confirmed_…`, `restores::the_newest_folder_is_not_taken_for_an_old_one_…` on real processes, which had pinned `Copied`, and `disk::a_mark_from_before_the_folder_last_ran_…`.
