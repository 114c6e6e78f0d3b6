# 473. `key export` was allowed beside a friend, though the world waited

**Found by** a tester (a model), on real processes.

**How it showed.** Two of three rebooted voters were online. One exported and moved, and nobody could play. It was also allowed for a second after a sleep.

**Cause.** Any partner that was up passed for company, though only a cell that runs can take a vote over. After a sleep, partners were up until probed.

**Fix.** Company counts only if every cell in which the peer votes runs, and its disk takes writes. After a pause of three seconds a partner counts only once it is heard anew.

**Cost.** An export may be refused for a few seconds after a sleep, or during an election.

**Test.** `exports::a_friend_is_no_company_while_…` and `exports::a_friend_who_was_last_heard_…`.

**What is left.** An export from a running peer is still a forecast: the friend may go before the goodbye.
