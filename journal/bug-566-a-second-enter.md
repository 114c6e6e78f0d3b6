# 566. A second Enter followed to a successor

**Cause.** A modal dialog gives the focus to its first control. In "Follow to the successor?" that was Follow, and in "Move my avatar" it was "Leave, and show my key". Three other dialogs had each been given a focusable paragraph.

**Fix.** `Dialog` moves the focus to its heading whenever it would fall on a button, and those paragraphs are plain again. A held Enter repeats nowhere, in the launcher or the game.

**Test.** `successor.test.ts`, "an invite to a successor says what following would leave behind". It failed before.
