# 498. A move by backup left waiting letters behind

**Found by** a tester, which is a model.

**How it showed.** After "Leave, and back it up", two waiting letters never arrived, and no dialog told of them.

**Cause.** Only the other way of moving looked for them.

**Fix.** [They go with the key](bug-475-waiting-letters-vanish.md), whichever way it moves.

**Cost.** None more.

**Test.** "a letter that still waits moves too", in `web/test/avatar.test.ts`, failed before. The next test has a machine with the world already, where our first fix dropped the letters.
