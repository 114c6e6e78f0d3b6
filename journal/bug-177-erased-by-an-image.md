# 177. A former member had a cell erased by an image and a dismissal

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A guest who had lost her seat sent each friend who was online alone an image of a later roster that named her, and then `Removed`. No replica was left.

**Cause.** A group without a coordinator takes the log of any admitted peer that knows its ids. That overwrote the log, and made her a member, whose `Removed` counts.
Entries that add her would have done the same.

**Fix.** Before a replica takes an image or entries from outside its roster, it is copied aside (`host/orphans/precautions.rs`). The copy is dropped when one of its own
fellows, who has set nothing aside, finds the new log in its history. If the member is removed first, the copy is taken up as an outdated disk. It cannot just go
on: had the stranger been genuine, a majority of such copies would have forgotten what they acknowledged to it.

**Test.** In `pretenders::`, `a_former_member_erases_nothing_by_a_snapshot_that_names_it_and_a_dismissal` and the two after it.

**Cost.** Two messages and a changed record. A member that catches up from a newcomer writes its log once more, and keeps that copy for as long as no old fellow is in the group.
If it is removed meanwhile, `status` shows an outdated replica until the group is found.

**Limit.** If every host was misled, their owners must say `vouch --accept-loss`. A liar that dismisses nobody keeps its false cell in place, as in bug 10.
