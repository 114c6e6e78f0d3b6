# `refound` never asked a home's third computer

Found by a tester, which is a model.

**How it showed.** Three friends shared an address, and the third alone had five writings. With all online, `refound` reported "every friend in reach: 2", and the successor lacked them.

**Cause.** "Everybody" was read from the routing table, which has two places for a home. The polls for rulings and for a rolled-back disk, the saved contacts, friends' names and the news of a successor did the same.

**Fix.** All of those use `Net::present` or `Net::acquaintances`, which add the crowded out and, in a small world, every member that answers. A crowded-out peer that leaves is remembered as absent, if there is room, so it is called after a restart.

**Cost.** In a small world the poll for rulings asks everybody, and not 16.

**Tests.** `households::a_successors_founder_asks_every_computer_of_a_home` and `households::a_founder_who_has_just_started_…`, which failed before. The other users of the list have no test with a third computer.
