# A seat that was taken back set its island's clock back

**Found by** a tester (a model). A quiet island's clock lacked all the time since its last action.

**Cause.** The replica was made from a log, which does not show how long the cell has slept.

**Fix.** A member that is asked to confirm a doubted disk also tells it the cell's tick. Only a seat that was taken back heeds that.

**Cost.** One new kind of message. A friend on the last release does not send it. A sleeping log that wakes still begins at its last entry's tick.

**Tests.** `island_clocks::a_seat_that_is_taken_back_…` counted 17 s of 180 before.
