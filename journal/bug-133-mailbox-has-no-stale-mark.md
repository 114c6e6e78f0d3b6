# 133. The page showed an old mailbox as if it were current

**Found by** a reader of the code, and shown by a developer.

**Seen.** While the mailbox could not be read, the Friends panel showed the letters that it last had, or no friends at all, and said nothing.

**Cause.** The page dropped both the stale mark of a `peek` and its error.

**Fix.** The panel is marked stale, and says why: the mailbox has not answered yet, most of its hosts are away, it could not be read, or only that the newest letters may be missing.

**Test.** "the mailbox is marked stale…" in `web/test/page.test.ts`. It was seen to fail without the fix.

**Cost.** A line in the panel.
