# 219. An offer for somebody who had just left went to anybody

**Found by** a tester of the clients, as a lead, and shown by a developer.

**How it showed.** The page's choice of a partner fell back to "anybody here" when that partner left, so a gift that was being put together could be taken by a stranger.

**Cause.** A partner who was not found and no partner were both `null`.

**Fix.** The choice stays, and no offer can be made until it is changed.

**Test.** "an offer that is meant for somebody who has left…" in `web/test/page.test.ts`.

**Cost.** None.
