# 174. Members that were out of date called off a thaw

**Found by** a tester with real processes, under random faults.

**Seen.** Four voters were paused and replaced, and did not hear of it (bug 159). When the cell later froze, they told its custodian that it ran. Every promise
was voided, also those of voters who had gone. Two voters that woke from a pause during a visit could do the same.

**Cause.** A host said `Running` if it knew a coordinator, and the links to a majority of its own roster were up. Both can be true of a group that is long gone.

**Fix.** A host that is asked has its coordinator commit an empty entry. It says `Running` only if, within five seconds, it has applied an entry that it did not have when
it was asked. The custodian also forgets its witnesses when a new promise comes. No rule of the model has changed: a thaw may be called off at any time.

**Test.** `wards::members_that_only_believe_their_cell_to_run_do_not_call_off_its_thaw`.

**Cost.** A thaw that has outlived its outage is called off up to three seconds later, and wakes its ward for a few entries.
