# 176. A peer that a liar had seated was the second word that erased a replica

**Found by** a developer, by reading, while mending bug 173.

**Seen.** In a story of 22 peers, a stranger passed for a cell whose hosts were all offline, and seated an honest peer in a false group whose log fitted the true one.
A host came back. The honest peer said `Compatible` as the liar did, and the host erased its replica.

**Cause.** Two strangers' words erased a replica. But a true group too can consist of peers of whom the replica has never heard, and nothing in a log is signed.

**Fix.** Two words stop the replica and set it aside (`peer/src/host/orphans/outlived.rs`). `Compatible` now names the teller's seat, if its log has gone on without the asker.
Only a fellow in the very seat that it had in the replica's roster has it erased. A thaw leaves no such seat, so in a world with thaws the cell's first custodian is asked too, and its
record of a later successor counts. Otherwise the peer's next start takes the replica up, as if nothing had been said.

**Tests.** `outsiders::an_honest_peer_that_a_liar_has_seated_is_not_the_second_word_that_erases_a_replica`, and for honest worlds
`outsiders::orphans_leave_the_disk_if_their_fellows_have_gone_on_and_stay_aside_if_only_strangers_have`.

**Cost.** A field on the wire and a variant on disk. A peer that was away until none of its fellows was left keeps its old replicas, which count against `--max-disk`, and runs them as orphans
for a while after each start. A host that was misled does not serve the cell until it starts again. A lone voter's log, or one that is known to be old, stays on disk but is not run again.

**What remains,** by reading. Disks must not fill, so a host keeps the last four replicas of a cell: a liar with a seated helper pushes one out by seating that host and misleading it four times more.
And in a world with thaws, a liar can pass for the custodian if all of that cell's hosts are out of reach as well. `docs/SECURITY.md` has both.
