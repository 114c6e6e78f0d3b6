# The invite for one's other machine made an empty avatar

Found by a tester, which is a model. It was used without the key.

**Cause.** It looked like any other invite.

**Fix.** It is shown with `with-my-key:` before it, and the launcher then takes it only with its maker's key. `driftmoor join` passes over those words, and does not check.

**Test.** "the invite for another machine is shown again, and is refused without its key", in `web/test/cards.test.ts`. It failed in a browser on the earlier program.
