# Bugs 1280 and 1397: the first action after a sail took a second

**Found by** testers (models), at `f4146539`.

**How it showed.** Among four peers on one network, a quarter of the actions that followed a sail at once took 1.01 s. So did sails straight back.

**Cause.** The traveller believes a drafted session reply and the voters' receipts before the destination's coordinator has applied `Arrive`. That answers the action with
`Elsewhere`, naming nothing or an earlier stay. The player passed over that, and waited for its timer.

**Fix.** Such an answer marks the actions that were sent there, and the coordinator's own session reply sends them again (`Actions::on_outrun`).

**Not taken.** Sending all again at every session reply adds a copy to each crossing, and an action with two copies at large can less often be refused.

**Cost.** None in messages: the second copy leaves sooner.

**Tests.** `quick_sails`. Without the fix, 3 of 72 first actions took a second, and 9 of 72 sails back or the actions behind them were late.

**Not reproduced.** 1397 also tells of a view that was lost for 0.7 s, and of three saved actions that stayed `unknown`. Neither showed in the stories without the fix.
With it, neither showed in 126 simulated sails back among 2 to 24 peers, nor in 48 among four real peers. None of those runs had a fault.
