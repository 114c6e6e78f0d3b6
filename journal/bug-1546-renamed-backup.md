# 1546. A renamed backup lost its pin

**Found by** a tester, which is a model, on real processes.

**How it showed.** The owner renamed the backup on which a world rested, and the old world's next backup deleted it.

**Cause.** A pin held only a name. The founder's peer pins again, but did not in its first run, and cannot while it is stopped.

**Fix.** A pin has the backup's hash, and holds it under any name in that folder. Only a rehearsal now leaves no pin.

**Cost.** While a pin is left without its backup, pruning reads each manifest again.

**Tests.** `store`'s `archives::a_pin_holds_a_backup_that_has_been_renamed_and_no_other`.
