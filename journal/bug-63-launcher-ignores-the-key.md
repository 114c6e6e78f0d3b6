# 63. The launcher took a pasted key, and played with another

**Found by** the review at `ac880b5`. A player who had joined without the key could never reach their avatar.

**Cause.** `Launcher::add` went back to the first folder of that world, before it looked at the key.

**Fix.** With a key, it goes back only to a folder that holds that key, and else makes a new one.

**Test.** "a pasted key is played with…" in `web/test/launcher.test.ts`. It was seen to fail without the fix.

**Cost.** The world is then listed twice.
