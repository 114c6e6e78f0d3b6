# 274. Meeting his old copy undid a player's abandon and rename (partly open)

**Found by** a tester, on real processes.

**How it showed.** A cell had given up Bo's departure. He abandoned his homestead, took a new name, and sailed there. He then had his old name and his old claim, which stood in the way of a new one.

**Cause.** The avatar that was there stayed, and took only items and a claim from the one that arrived ([bug 256](bug-256-copies-that-meet-double-their-items.md)).

**Fix.** The one that arrives stays, with its name and wind, and takes the other's items and feats. It also takes the other's claim if it has none.
At first it did not. A tester then lost a saved claim, when it was the older copy that arrived, which is worse than getting an abandoned one back.

**Tests.** In `partial_losses::doubles::`, `meeting_his_copy_does_not_undo_a_rename` and `an_older_copy_that_arrives_keeps_the_claim_of_the_later`.

**Open.** Either copy may have the later name, or have given up the claim, and neither records when. So an abandon is undone, and so is a rename of the copy that does not arrive. `nor_an_abandon` and `and_its_name` are expected to fail.
Until the copies meet, each can claim an island.
