# 1571, 1620, 1621: `expel` overlooked a key's pages

1571 was found by a tester (a model) of the fix of 1246, which made both. 1620 was found by looking for the same mistake.

**Seen.** Cy's peer ran by Bo's invite, and his page by Ada's. `expel` exited 0 and he played on, whether Bo gave it, who should have been told to ask Ada, or Ada, who should have put the page out (1571).
A guest who played only in a page was reported as not answering, though nobody had asked it (1620).

**Cause.** A visitor's peer has an id of its own, and its lineage and link are kept under that. The lists of invites, the forecast and the expulsion looked only under the key.

**Fix.** They go through `Lineages::peers_of`, which names the key's peer and its pages. The expulsion follows each. The forecast asks each page of that key to which there is a link, and waits for each answer.

**Tests.** The two `visitors::an_expulsion_…` stories, and `a_forecast_asks_a_guest_who_plays_only_in_a_page_which_invite_it_uses`.

**A failed attempt** asked only the pages that had shown a lineage. The tester's script held, but the story failed: a page shows its lineage only to those from whom it needs something.

**Cost.** One question for each page.

**Still open (1621).** A page to which the signer's peer has no link is not asked, and the key's installed peer answers for it. The command then succeeds, and says only that another invite may let the key back in.
That peer knows that a page has its login, and could say so, which takes a new message. The story `an_expulsion_fails_though_its_signer_has_never_met_the_page_in_which_its_target_plays` is expected to fail.
