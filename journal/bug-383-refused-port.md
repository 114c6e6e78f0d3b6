# A refused port was saved

Found by a tester, which is a model. The world stopped too.

**Cause.** Settings were written before the start that tried them, and never put back.

**Fix.** A start that fails puts the old settings back and runs the world again. Joining again had the same mistake, and shares the fix.

**Test.** "a port that is in use is refused, and the world runs on as it was", in `web/test/settings.test.ts`. It failed in a browser on the earlier program.
