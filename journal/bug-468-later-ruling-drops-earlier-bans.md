# One later ruling made a follower drop its signer's earlier bans

Found by a tester, which is a model.

**How it showed.** A moderator banned a key before a successor was founded from an older backup, and another after it. He followed, and brought neither.

**Cause.** A signer copies its unfinished page into each new one, and a follower brought only pages that were wholly from before the founding.

**Fix.** One rule, in `lineages/bans/inherited.rs`: only what dates from before the founding is brought, and what cannot be brought as signed is signed anew by its own signer. The rulings keep their dates. `follow` tells anybody else whose they could not bring.

**Left.** Those on that page wait for their signer. Bringing the page whole would not do: the successor could not tell its later rulings from the signer's rulings there. A ruling that its signer has since replaced is gone.

**Tests.** `followers::a_moderator_who_has_ruled_again_…`, which failed before, and `succession::tests::earlier_rulings_on_a_page_…`.
