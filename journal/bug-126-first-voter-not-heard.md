# 126. A recruit that came first and alone to a frozen cell was not heard

**Found by** a tester of the thaws. `ac880b5` has it too.

**Seen.** Three voters were replaced, and the cell froze. Six voters came by turns, a recruit first, and the custodian ended with five promises.

**Cause.** The custodian believed an earlier roster, for five minutes or for as long as voters that had been shed renewed it. A later roster takes two witnesses, and the recruit was alone.

**Fix.** Only for a peer that asks for a thaw:

- If no voter of the known roster has answered for ten seconds, a lone witness is weighed as if that roster had lapsed. Hosts of a still earlier roster do not gainsay it.
- If those who were shed are back and have begun the thaw, a promise of a later roster is taken when it shares a member id with the best log. Only the group knows those.

To open the route whenever no coordinator is found would have been shorter. But then any stranger could outbid four true voters that are online with a log of its own.

**Test.** `custodians::a_recruit_is_heard_though_it_comes_first_and_alone_to_a_frozen_cell`, with the shed voters away, back, and back but known to be shed.

**Cost.** Two ways in that `docs/SECURITY.md` already had are wider. A stranger who passes for a cell whose hosts are all offline need not wait five minutes. And whoever knows a
frozen group's member ids, as a former member or a holder of its log does, is heard by its custodian as it already was by its members.

**Left.** A recruit still needs a second witness if shed voters answer for the known roster and either give no promise, or have no voter in common with it.
