# Joining again did not lift a limit

Found by a tester, which is a model. The form said "What my line allows", and the limit stayed.

**Cause.** That choice is an empty text, which counted as no choice.

**Fix.** The two limits are saved as the form shows them. So whoever joins again must choose a limit again to keep it.

**Test.** "joining again lifts a limit", in `web/test/settings.test.ts`. It failed in a browser on the earlier program.
