# 126. A recruit that came first and alone to a frozen cell was not heard

**Found by** a tester of the thaws. `ac880b5` has it too.

**Seen.** Three voters were replaced, and the cell froze. Six voters came by turns, a recruit first, and the custodian ended with five promises.

**Cause.** The custodian believed an earlier roster, for five minutes or for as long as voters that had been shed renewed it. A later roster takes two witnesses, and the recruit was alone.

**Two fixes that were undone.** One took a promise of a later roster if it shared a member id with the best log. That let a former member, or a holder of the log, give the custodian a log of its own
making. The other weighed a lone witness once no known voter had answered for ten seconds. That let a stranger pass for a silent cell thirty times sooner, and failed whenever the shed voters were online.

**Fix.** At that moment nothing can tell a recruit from a stranger, so the custodian does not try. If it can find no coordinator, it keeps the promise as a *claim*, and has the log deposited beside the best.
A claim binds its voter, and counts for nothing. It becomes a promise once a known voter or the best log names its sender, or once a second claimant does who could be its second witness.
A thaw that only a claimant has asked for is reported to nobody. Who speaks for a cell is again decided as at `ac880b5`.

**Tests.** In `custodians`: `a_recruit_that_came_alone_is_counted_once_a_known_voter_names_it`, `recruits_that_come_one_by_one_bear_each_other_out`,
`a_recruit_is_heard_though_it_comes_first_and_alone_to_a_frozen_cell`, and `a_stranger_does_not_pass_for_a_cell_that_has_gone_silent_by_asking_for_its_thaw`.
The model has claims too, and loses a saved entry without the guard `Claimed`.

**Cost.** A stranger can have one log of its own held for each cell that has no coordinator, and so keep a recruit's claim out. A claim is not ceded with the promises. In either case the recruit
has to come again. `status` counts a claim only once it is believed. The formats of messages and of a cell's state have changed.
