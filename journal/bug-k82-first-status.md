# K82. A first `status` gave no cause

**Found by** a tester, which is a model.

**How it showed.** A voter that had been [shed unawares](bug-292-shed-voter-knows-no-cause.md) said `unknown`, and knew better a moment later.

**Cause.** `status` made the peer ask the other members, and did not wait for them.

**Fix.** It waits 400 ms for such answers. That alone failed the test: two more cells became overdue during the wait. So a stall of unknown cause is reported only 400 ms after it is overdue.

**Cost.** That wait, only while a cell has stalled for no known cause.

**Test.** `stalls::so_it_is_by_its_first_status` failed before.
