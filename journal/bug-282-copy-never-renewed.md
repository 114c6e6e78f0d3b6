# 282. A friend's copy of a cell was not renewed while its dead end was the longer

**Found by** a tester, on real processes.

**How it showed.** A coordinator among thirteen was cut off, took 16 letters that were never saved, and lost its seat. A minute after the cut had healed, a world made of its folder had those letters, lacked
a saved one, and said that nothing was lost. So it was for a friend who came back from a history that had been given up.

**Cause.** Friends told each other only the index that each cell had reached, and a copy was renewed if it ended before that. A quiet cell never passed the dead end.

**Fix.** They tell the epoch too, and that is compared first, as when one copy replaces another. Two things were mended with it:

- One false index made a peer fetch that cell every round until it stopped. Now, if three copies in a row do not bear out a claim, the rests between them double, until somebody names the cell again (`inquiries/changes.rs`).
- What a damaged log had lost was measured against the longest copy, so a dead end could hide it. It is now measured against the newest.

**Tests.** `copies::a_copy_is_renewed_though_its_log_is_longer_…`, those in `changes.rs`, and `a_longer_copy_of_an_earlier_epoch_does_not_hide_what_a_damaged_log_has_lost`.

**Cost.** A format: `CopyTalk::Tell` has one more byte for each changed cell, and eight after an accepted loss.

**What is left.** A friend who lies anew in every round still causes one request a round for each cell that it names, as if those were in play. The answers are patches, in the lowest class.
A folder that stops before it has been renewed has its unsaved entries, since it cannot know that they were not saved. A damaged log whose checkpoint is gone is still compared by index alone.
