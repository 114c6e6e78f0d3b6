# One later ruling made a follower drop its signer's earlier bans

Found by a tester, which is a model.

**How it showed.** A moderator banned a key before a successor was founded from an older backup, and another after it. He followed, and brought neither.

**Cause.** A signer copies its unfinished page into each new one, and a follower brought only pages that were wholly from before the founding.

**Failed attempt.** Only the signer brought such a page's earlier rulings, by signing them anew. A bystander still lost them.

**Fix.** [The page is brought whole](bug-469-old-worlds-expulsion.md), unless the successor is known to have all that its signer had signed. It counts once the follower has caught up with the successor's bans.

**Left.** A page that would lift or undo a ban made in the successor is held back. Its earlier rulings then wait for their signer, since one signature covers all.

**Tests.** `followers::a_moderator_who_has_ruled_again_…` and `standings::a_bystander_brings_a_ban_that_shares_its_page_…`, which failed before.
