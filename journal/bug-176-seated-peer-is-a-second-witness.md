# 176. A peer that a liar had seated was the second word that erased a replica

**Found by** a developer, by reading, while mending bug 173.

**Seen.** In a story of 22 peers, a stranger passed for a cell whose hosts were all offline, and seated an honest peer in a false group whose log fitted the true one.
A host came back. The honest peer said `Compatible` as the liar did, and the host erased its replica.

**Cause.** Two strangers' words erased a replica. But a true group too can consist of peers of whom the replica has never heard, and nothing in a log is signed.

**Fix.** Two words stop the replica and set it aside (`peer/src/host/orphans/outlived.rs`). `Compatible` now names the teller's seat, if its log has gone on without the asker.
Only a fellow in the very seat that it had in the replica's roster has it erased. Otherwise the peer's next start takes the replica up, as if nothing had been said.

**Tests.** `outsiders::an_honest_peer_that_a_liar_has_seated_is_not_the_second_word_that_erases_a_replica`, `outsiders::nor_is_it_erased_if_the_liar_passes_for_the_cells_custodian_too`, and for honest worlds
`outsiders::orphans_leave_the_disk_if_their_fellows_have_gone_on_and_stay_aside_if_only_strangers_have` (gone since `4d398a33`).

**Cost.** A field on the wire and a variant on disk. A peer that was away until none of its fellows was left keeps its old replicas, which count against `--max-disk`, and runs them as orphans
for a while after each start. A host that was misled does not serve the cell until it starts again. A lone voter's log, or one that is known to be old, stays on disk: bug 240 says when it runs again.

**Two ways round, closed since.**

- A host kept the last four replicas of a cell, so a liar could push one out by misleading it four times more. A log that strangers have stopped is now *held*, and a burst of later ones pushes out none that stood for longer (bug 223).
- A thaw leaves no fellow in its seat, so at first the word of the cell's first custodian erased a stopped replica too. In a story the liar passed for that custodian, whose hosts were offline as well,
  and the replica was gone. Now that word erases nothing. So after a true thaw the old replicas stay, at the cost named above.
  By reading, a false custodian could also draw a promise and then push the log out, since one that had promised was not held. The oldest such log now stays: `aside::tests::the_first_that_gave_way_to_a_custodian_is_not_pushed_out` (gone since `4d398a33`).

**Limit.** Disks must not fill, so a host that already holds three older logs of a cell can still lose the true one. That is what is left of bug 223, and has its expected failure there.
