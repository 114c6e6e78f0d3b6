# 397. A building took a cost that was never shown

**Found by** a tester, which is a model.

**How it showed.** A patch changed the cost while the site was being chosen, and Enter spent the new one.

**Cause.** The page remembered only the design.

**Fix.** It remembers the cost that it showed. If that changes, it says so and opens the book of designs again.

**Cost.** None.

**Test.** "nothing is built at a cost that was never shown", with a scripted peer. It failed before.

**Left.** An action names no cost. So a patch that is committed between the click and the action still decides it.
