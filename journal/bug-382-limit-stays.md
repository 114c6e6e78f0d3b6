# Joining again did not lift a limit

Found by a tester, which is a model. The form said "What my line allows", and the limit stayed.

**Cause.** That choice is an empty text, which counted as no choice.

**A fix that failed.** The two limits were saved as the form showed them. So an untouched form erased a limit, and the test that saw this had been changed to choose it again.

**Fix.** Where an invite may lead to a world that the player has, each limit begins as "As before, or no limit", and is then not sent.

**Test.** "joining again lifts a limit", in `web/test/settings.test.ts`, and "joining a world that one has already…", in `avatar.test.ts`, which is as it first was. Each failed in a browser without its fix.
