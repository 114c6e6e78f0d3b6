# 1570. A lifted ban locked an approved visitor out

**Found by** a tester (a model) of the fix of 1245, which made it.

**Seen.** An approved visitor was banned and unbanned, and her page said "banned for good" at every load. So it did if her inviter had been, even before she came.

**Cause.** Her memory kept the signed page of rulings that had her approval. That page had the ban too, and the lift was later or another signer's. A door turns a visitor away at the first turn in which it seems banned, so she never heard of the lift.

**Fix.** A page of rulings cannot be cut, since it is signed whole. So a visitor's peer that its own memory bans forgets those rulings at boot, and its door tells it if the ban still holds.
And a page that bans a visitor, or anybody above it, now travels with the other rulings on those keys: into its memory, and in each message to it. Without that, the order in which two pages arrived would decide.

**Tests.** `visitors::an_approved_visitor_plays_again_once_her_ban_or_her_inviters_is_lifted` and `a_ban_that_another_has_lifted_never_turns_away_a_guest_of_the_banned`.

**Cost.** About 1 KB more for each such page, and only for those visitors. After her own ban is lifted, she asks her door for the approval once more. No attempt failed.
