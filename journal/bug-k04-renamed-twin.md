# K4. A folder that was restored by renaming opened

**Found by** a review (a model), from the manual's own limits. With the counter lost, a renamed parent, or a new file or mode after the rename, left no trace.

**Cause.** A rename makes no folder old. It takes a twin that has saved something since, and a lone voter's copy never saves. But `cp -al` gives two folders one anchor, so both passed as the original.

**Fix.** An anchor is emptied before it is replaced, which reaches every link to it. An empty anchor makes a copy. No trace of the rename is needed.

**Left.** A file system's snapshot shares nothing that the running twin could write to, which is [the cloned disk](unavoidable.md#a-lone-voter-with-nobody-in-reach). None was tried.
The emptying has no sync of its own, and is passed over for a read-only anchor.

**Cost.** One truncation in five seconds of writing. A backup of hard links is a copy from the next start on.

**Test.** The store's `restores::a_twin_of_hard_links_…`, which failed before.
