# 396. A double click was saved, and then called undone

**Found by** a tester, which is a model.

**How it showed.** With Accept, and with Visit.

**Cause.** Both clicks were sent, and the second could only fail. Accept is disabled only at the next redraw, and Visit never was.

**Fix.** `Attempts` takes an accept, cancel, sail or pick-up that repeats the last action for that action, while it is listed as pending or saved.

**Cost.** None.

**Test.** "a double click on Visit sails once" and "two clicks on Accept…", with a scripted peer. Both failed before.
