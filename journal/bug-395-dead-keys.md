# 395. The keys were dead once an open stall was removed

**Found by** a tester, which is a model.

**How it showed.** The stall's window vanished, and its guest could not walk until Esc.

**Cause.** The window drew nothing, but still counted as open.

**Fix.** `Game.closeOutdated` closes it, and also ends the move of a building that is gone.

**Cost.** None.

**Test.** "the keys walk again once an open stall is removed", with a scripted peer. It failed before.
