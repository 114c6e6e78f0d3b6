# 274. Meeting his old copy undid a player's abandon and rename

**Found by** a tester, on real processes.

**How it showed.** A cell had given up Bo's departure. He abandoned his homestead, took a new name, and sailed there. He then had his old name and his old claim, which stood in the way of a new one.

**Cause.** The avatar that was there stayed, and took only items and a claim from the one that arrived ([bug 256](bug-256-copies-that-meet-double-their-items.md)).

**Fix.** The one that arrives stays, with its name, claim and wind, and takes the other's items and feats.

**Test.** `partial_losses::doubles::meeting_his_copy_undoes_neither_an_abandon_nor_a_rename`.

**Cost.** If it is the older copy that arrives, as in what [bug 260](bug-260-old-copy-outranks-the-played-one.md) has left, its name and claim count. A homestead that it does not know of is still the player's, and can be claimed again.
