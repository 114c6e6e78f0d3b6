# Bug 57: `look` went backward after a crash

**Found by** the review at `ac880b5`.

**How it showed.** After a power cut, `driftmoor look` showed an island older than the one that it had shown just before.

**Cause.** The last scene was written every five seconds, and how far clients had seen not at all. A command cannot send `seen`, since each
is a new process.

**Fix.** `player/shown.rs` keeps how far each cell has been shown, and writes the last 64 down. The answer to a client that does not
subscribe waits until that, and in a small world the scene, is on disk. A welcome from the cell overrules the record, since an owner may
have accepted a loss.

**Test.** `views::a_look_after_a_power_cut_…`.

**Cost.** Such a `look` or `peek` waits for one write if the cell has moved on, and in a small world writes a view. A new record on disk. For
a disk that has stopped, see [214](bug-214-look-after-a-full-disk.md).
