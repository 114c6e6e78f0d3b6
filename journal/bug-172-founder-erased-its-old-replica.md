# 172. One key without a seat had every replica erased, by passing for a custodian

**Found by** a tester who attacked the fix of bug 10 with altered code.

**Seen.** In a world with thaws, three friends came online one at a time. A guest passed for their island's custodian, had each keep a seat, and woke it as the
founder of a successor. Each erased its replica, and nothing was set aside.

**Cause.** A founder erased its old replica on the custodian's word alone, though it had not promised, and though no true thaw begins among so few.

**Fix.** The founder sets the old replica aside. Its promise goes with it, and so does a halt: if the new seat is lost, it is taken up as bound as it was.
Among friends a replica that has not promised neither keeps a founder's seat nor gives way.

**Tests.** `outsiders::nor_by_passing_for_a_custodian_that_has_thawed_a_cell`, and
`wards::a_founder_sets_its_old_replica_aside_and_is_still_bound_if_it_takes_that_up_again` (gone since `4d398a33`).

**Cost.** A founder keeps its old replica on disk for as long as it has its seat. Most chunks are shared. If fewer than ten peers are left just after a thaw was decided,
a founder with an old replica that never promised waits for more.
