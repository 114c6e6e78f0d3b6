# 323. The page showed a letter as kept that closing the tab would lose

**Found by** a tester of the page (a model).

**How it showed.** A letter that was sent while its own peer was stopped said "Not delivered yet", like those that are kept.

**Cause.** The page did not ask whether the peer had it. And the peer told tabs of a preference before saving it, and retried a failed save only at the next change.

**Fix.** The peer tells only what is on its disk, and retries each second. Until then the letter says "Only in this tab".

**Cost.** On a full disk, tabs do not see each other's choices.

**Test.** "a letter is not shown as kept until the peer has it" in `web/test/letters.test.ts`, and the test in `http/tabs.rs`.
