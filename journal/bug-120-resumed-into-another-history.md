# Bug 120: a client was resumed from a lost history into the new one

**Found by** a tester of the clients, on real processes, attacking the fix of bug 40.

**How it showed.** After `--accept-loss`, a client that came back once the new history had passed its version was told `resumed`, and kept ten things that did
not exist.

**Cause.** `resume` names a version, and no history.

**Fix.** In a cell in which a loss was ever accepted, nobody is resumed: they get a view.

**Test.** `views::after_a_loss_is_accepted_nobody_is_resumed_into_the_new_history` (gone since `ef464858`).

**Cost.** A view in place of a few events, in those cells.
