# 391. A letter on probation ended as unknown

**Found by** a tester of the page (a model).

**How it showed.** `act letter` exited 4. The page said after two minutes that a mailbox was not answering.

**Cause.** The peer answers such a post with an `error`, and both clients took any error for a lost answer.

**Fix.** Both know the refusal's own words, which the released peer sends too, and say `on_probation` at once. A new field in `posted` would have been neater, but earlier clients could not read it.

**Cost.** Those words are now part of the protocol.

**Test.** "a writer who is on probation is told so at once" in `web/test/letters.test.ts`, and `a_newcomer_is_approved_muted_and_reported_and_what_it_left_is_erased` on real processes.
