# 526. `letters` made no room for letters that share a date

**Found by** a tester, which is a model.

**How it showed.** A client gave sixteen letters one date. Their reader printed them all, and the next was refused `mailbox_full` for good.

**Cause.** The command named what it had shown by date. A letter that repeats a date has an id of its own.

**Fix.** It names them by id, as the page does, and by date only if the peer gives no ids.

**Test.** "printing letters makes room, though they all have one date" in `neighbours.test.ts`.

**Left.** Rules 18 have no such ids: see [454](bug-454-read-letters-count-as-unread.md).
