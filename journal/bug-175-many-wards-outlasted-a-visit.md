# 175. With many frozen cells, voters that stayed for 40 s were not counted

**Found by** a tester with real processes, in a world of 300 cells on 20 peers.

**Seen.** About 130 cells froze at once. Half of those whose six voters had each been online for 40 s never thawed.

**Causes.**
- A voter spoke of every frozen cell every second, in one order. The custodian dropped all but 50 a second as a flood, and always the same.
- The custodian deposited three to five logs a second: twelve at once, each after a lookup among the same few peers. Holders asked voters who had another log,
  and then left those alone for all other wards too.
- A promise that came before its ward's first deposit was forgotten, if its voter had gone by then.
- A custodian later in line that was frozen too cost six of the voter's seconds.

**Fix.** A voter speaks of 128 cells a second, in turn, and its allowance covers that. Holders' answers cost nothing. Up to 60 small deposits are made at once, from
the voters who have that very log, and without a lookup where all peers are neighbours. An early promise is kept in memory, and is taken as a late copy of it would be,
so no rule of the model has changed. Once the first custodian has answered, the others have two seconds.
A thaw that holds no promise yet is not called off while its voters call, nor at once by a new coordinator.

**Tests.** `wards::half_a_minute_will_do_for_the_voters_of_hundreds_of_wards`, and the one after it.

**Cost.** Any admitted peer can have 200 reports of thaws a second from a coordinator, and not 50. Promises are split between two custodians a little more often.

**Limit.** A log still has to cross its voter's uplink. With the lab's mix of home lines, 3 of 79 cells of 16 KB missed a stay of 30 s. An early promise is lost if the custodian's
coordinator changes, or another voter is released, before the deposit.
