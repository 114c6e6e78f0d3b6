# K109. The journal cited tests that are gone

**Found by** a reader (a model) of [unavoidable.md](unavoidable.md), which called five cases unmendable and named their expected failures.

**Cause.** Those tests went with `vouch --accept-loss`. Others went with the mechanisms that certificates replaced, or were renamed. Nothing checks the journal's names.

**Fix.** The five now stand under a heading that says what became of them. A script then looked in the sources for each test name that the journal quotes.
In 56 more files, 11 names were corrected, and 76 are marked with the commit that removed them. Names that are shortened with an ellipsis, the titles of browser tests, and [changed-tests.md](changed-tests.md) were not checked.

**Test.** None: the journal is history, and may name what is gone.
