# 1363. A thaw set the island's clock back

**Found by** a tester (a model), in the record of a world of 240. An island that had slept, frozen and been thawed lost all the time since its last entry, with its gardens' yield.

**Cause.** A sleeping cell writes nothing, so its clock lives beside the log. Recruits are told it, and a thaw's founders were not.

**Fix.** A promise carries its replica's tick and the date of that reading. The custodian keeps the best log's, and its coordinator tells the founders what that clock would read now.
The reading takes a field of the stored promise that rules 17 had used and nothing read, so no format changes. A promise without one gives the old behaviour.

| option | why not, or why |
| --- | --- |
| The tick alone | The time from the promise to the thaw is lost, and that can be days. |
| The tick beside the custodian's own | It needs no wall clock, but a ceded promise goes to a custodian with other ticks. |
| Each founder reckons by its own date | Their clocks would differ as their dates do, and they would doubt each other's entries. |
| **The promiser's date, and the coordinator's** | A wrong date costs or gains at most the 30 days that it can at any restart. |

**Cost.** A dozen bytes in a promise. The tick is one voter's word, as a recruit's is. Whoever holds the best log could already put any tick into that.

**Test.** `island_clocks::a_thawed_island_counts_its_sleep_and_its_time_frozen`.
