# 274. Meeting his old copy undid a player's abandon and rename

**Found by** a tester, on real processes.

**How it showed.** A cell had given up Bo's departure. He abandoned his homestead, took a new name, and sailed there. He then had his old name and his old claim, which stood in the way of a new one.

**Cause.** Neither copy recorded what it had given up, so the merge could only guess ([bug 256](bug-256-copies-that-meet-double-their-items.md)). Preferring the copy that arrives lost a saved claim when that was the older.
A count of changes would lose one too: a copy that has claimed and abandoned outcounts one that has only claimed. And cells share no clock.

**Fix.** An avatar remembers what it has left behind (`rules/src/past.rs`).
- Each claim has an id. The merged avatar has every claim of either copy, but for those whose id the other has ended. If each has claimed an island it keeps both, and `abandoned` names the one that is left.
- A claim that is still on an island that went back gets a new id, so an abandon that was given up does not end it.
- The waiting copy's name wins only if it has followed the other's. If both have renamed, the one that is being played keeps its own.

**Tests.** `copies::` in the rules, in both orders of arrival. In `partial_losses::doubles::`, `nor_an_abandon` (gone since `ef464858`) and `and_its_name` (gone since `ef464858`) were expected to fail, and now pass.

**Cost.** Nothing for an avatar that has never claimed or renamed, about 10 bytes for one that has, and 120 at most. So that the fullest cell still fits a message, a cell is home to at most 4,400 avatars, not 5,000.
The event `abandoned` has one more field.

**Limits.** An avatar remembers eight ended claims. An older one comes back in the satchel, not on the island, and [ends when he sails there](bug-281-claim-that-its-island-does-not-know.md).
A copy that is over eight renames ahead keeps its name. Each copy can claim an island, and neither is taken away, since either may hold saved work.
