# 268. An accepted loss never reached the friends who had left the lost end early

**Found by** a tester, on real processes.

**How it showed.** Four or more friends said goodbye in turn, and the last went back to a backup and accepted the loss. Only the last two before her came into the new era. The others stayed in the lost end,
so nothing was handed to them, and they had no majority once those three had left.

**Cause.** A replica was given up only on the word of a voter without whom its group saves nothing. In a roster of three or more there is none such, and the words of several were not added up.

**Fix.** A replica that has no coordinator notes which of its voters have said that its history was given up, and asks the rest. It is set aside once those who have not said so are no majority.

**Test.** `given_up::a_loss_reaches_the_friends_who_had_left_the_lost_end_early` (gone since `ef464858`).

**Cost.** Half of a roster's voters can together have a replica without a coordinator set aside. They could stop its cell for good in any case.
