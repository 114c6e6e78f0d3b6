# 126. A recruit that came first and alone to a frozen cell was not heard

**Found by** a tester of the thaws. `ac880b5` has it too.

**Seen.** Three voters were replaced, and the cell froze. Six voters came by turns, a recruit first, and the custodian ended with five promises.

**Cause.** The custodian believed an earlier roster, for five minutes or for as long as voters that had been shed renewed it. A later roster takes two witnesses, and the recruit was alone.

**Fix.** Only for a peer that asks for a thaw: if no voter of the known roster has answered for ten seconds, a lone witness is weighed as if that roster had lapsed. Hosts of a still earlier
roster do not gainsay it.

A first version also took a promise of a later roster if it shared a member id with the best log. That was undone: it let a former member, or a holder of the log, give the custodian a log of its own making.
To open the route whenever no coordinator is found would have been shorter. But then any stranger could outbid four true voters that are online with a log of its own.

**Test.** `custodians::a_recruit_is_heard_though_it_comes_first_and_alone_to_a_frozen_cell`, with the shed voters away, back, and back but known to be shed.

**Cost.** A way in that `docs/SECURITY.md` already had is wider: a stranger who passes for a cell whose hosts are all offline need not wait five minutes.

**Still open.** On real processes the recruit was still not counted, in two runs of two, when the voters who had been shed were back and had begun the thaw. By reading, they keep the known roster
from falling silent. **No expected failure shows it yet:** in the simulator that scene thaws (`custodians::a_recruit_is_heard_though_shed_voters_have_begun_the_thaw`), also with other
head starts, with the shed voters coming and going, and with somebody asking about the cell.
