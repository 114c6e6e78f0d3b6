# 142. A seat that had been vacant kept its group from ever changing

**Found by** the review's wider random tester of groups, in 2 seeds of 21,000. It is now `group/tests/stories/wider.rs`.

**How it showed.** An odd group became even, and lost all but a bare majority. One of those had halted, and was back in its seat after a restart. The cell saved, but shed and recruited nobody until its next election.

**Cause.** The undo of [bug 20](bug-20-late-removal.md) waited for a majority's acknowledgments, and those of a seat that was once vacant never count. The group worked, so its coordinator did not resign either.

**Fix.** Any entry that is committed after the change bears it out. While a voter is marked vacant, the coordinator proposes one.

**Test.** `votes::a_change_is_borne_out_by_a_voter_that_is_back_in_its_seat`.

**Cost.** One empty entry, in that case.
