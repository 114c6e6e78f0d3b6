# 256. A player who met his own copy had every item twice

**Found by** a developer, in a story of what is left of [bug 236](bug-236-avatar-nowhere-after-a-partial-loss.md).

**How it showed.** A cell had given up Bo's departure, and so had his avatar again. When he sailed there, his satchel had each item twice, under one id. And it had forgotten a homestead that he had claimed meanwhile.

**Cause.** The avatar that was there was given all the items of the one that arrived, and nothing else.

**Fix.** It is given those that it lacks, and the claim (see also [274](bug-274-old-copy-undid-abandon-and-rename.md)).

**Tests.** In `partial_losses::`, `he_then_has_once_what_both_of_them_carried` (gone since `ef464858`) and `and_keeps_a_homestead_…`.

**Cost.** The rules have a new version. An item that only the old copy has is kept, since it may be the only one: see [unavoidable.md](unavoidable.md#an-item-whose-departure-was-given-up).
