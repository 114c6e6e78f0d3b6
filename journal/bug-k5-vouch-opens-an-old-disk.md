# `vouch` opened a disk that a friend in reach showed to be old

**Found by** reading the code. It was a known issue. In the scene of bug 343 it opened a cell without a saved writing.

**Cause.** The owner's word overruled every unsigned objection, so that a lying guest could not lock a world.

**Fix.** The verdict stores who objected. The word is refused while one of them is heard. Otherwise it begins a new poll, in which any answer from an objector, or any later entry, contests the disk again.

**Cost.** Against a liar the owner must first expel it, or be out of its reach for some twenty seconds. A false word with no objector in reach still forks the cell.

**Tests.** `rolled_back_disks::no_word_opens_…`, which failed before. `old_folders::a_guest_who_goes_on_calling_…` now expels the liar.
