# 525. The launcher's successor left waiting letters behind

**Found by** a tester, which is a model.

**How it showed.** A letter was not delivered yet. Its writer founded a world from a backup, with the avatar that the launcher offers first. The letter stayed in the old folder, and nothing said so.

**Cause.** With no key given, the launcher took the key from the old folder, and none of its letters.

**Fix.** It packs them as `key export` does.

**Test.** "so it does into a successor on the same machine…" in `avatar.test.ts`.

**Left.** A pasted key brings only the letters that it was exported with.
