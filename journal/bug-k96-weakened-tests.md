# K87, K96, K97. Tests that had been made weaker

**Found by** the readers of [the changed tests](changed-tests.md).

| test | now |
| --- | --- |
| The gate's runs | Each has the size that it had before `39b531f3`, and every limit. They have not been run since. |
| `quic_model` | Seed 1 is held to the old 20% again, and passes. |
| `breakdown::after_a_coordinators_death_…` | The old bound, without retries, stands beside the new. Its run is still the shorter one. |
| `custodians::a_log_that_only_its_own_…` | `nor_does_it_if_that_voter_coordinates_the_custodian` has the missing scene. |
| `forgeries::a_fellow_that_a_stranger_…` | `nor_does_one_that_still_votes_…` has the missing scene. |
| `floods::` | `so_does_a_flood_during_a_handover` has the missing scene, with the same 300 ms. |
| `packets::ticks_and_renewals_…` | The excuse ends when the pong has arrived, and covers two messages of a kind at most. |
| `crowds::the_tree_outlives_…` | A player may change its source only on an order of the coordinator for which it had not asked. So a relay that is lost, and not retired, fails it. |
| `custodians::founders_that_vanish_…` | Unchanged. The old scene destroyed the custodian, which is K100. |
| `restarts::an_owners_word_…` | Unchanged. The old assertion was tried, and fails: the group takes a second word. Since [K5](bug-k5-vouch-opens-an-old-disk.md) the peer refuses it, which `rolled_back_disks::no_word_opens_…` shows. |
| Stories that take the first seed which sets their scene | Unchanged, and not read again. |
| The answer to a former voter's doubt | `former_voters::` tests it. |

**Left.** A recruit's check of its clock has no test, since no lie sets that clock wrong. The stale view of a switched cell has only its seed's scenario. The two reverted branches are still untraced,
and the models still leave out groups above five and second restarts.
