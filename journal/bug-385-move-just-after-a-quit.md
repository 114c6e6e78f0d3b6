# A move failed just after the last friend had gone

Found by a tester, which is a model. The world stopped, and no key was shown.

**Cause.** The friend still counted as company.

**Fix.** The folder is looked at again after the goodbye. If the world needs it, it runs again, and the backup is offered.

**Test.** "a move just after the last friend has gone takes the way of a backup", in `web/test/cards.test.ts`. It failed in a browser on the earlier program.
