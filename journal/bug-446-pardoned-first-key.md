# A plain takeover banned a pardoned first key

Found by a tester, which is a model.

**How it showed.** A confirmed `unban` of the first key was undone by the next `recovery use`.

**Cause.** Every takeover banned a first key that had ever been declared stolen.

**Fix.** Only one with `--stolen` does. A plain one adopts the ban or its lift.

**Cost.** None seen.

**Test.** `dismissals::a_plain_takeover_leaves_…`.
