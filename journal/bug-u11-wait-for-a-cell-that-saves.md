# Bug U11: `status` reported a wait for a cell that saves

**Found by** outside checks (models), many times. One record of two peers had the whole scene.

**How it showed.** Both had rebooted. One opened its cells as their lone voter and saved. The other's replicas stayed unconfirmed for twelve seconds more, and meanwhile it reported
those cells as waiting, with the cause `unknown`.

**Cause.** A replica without a coordinator that sees no cause asks the other members why. Only those that were stalled too answered, and silence passed for a stall.

**Fix.** A coordinator whose cell saves answers `NotStalled`. The asker believes that until its next question is answered, and only against the cause `unknown`.

**Left.** Why the replicas took so long to be confirmed was not traced. The other records of U11 were not read. A paused voter that has missed its removal asks the same question,
but is answered only if it knows the coordinator as a member.

**Cost.** One short message for each such question. A stall without a cause may be reported four seconds later.

**Test.** `false_waits`, which failed without the fix.
