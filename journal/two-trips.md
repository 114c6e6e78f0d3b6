# Two trips: measured, and not kept

**The problem.** An action takes [three trips](three-trips.md). A player who is alone, as 59% are, could do with two: to the voters and back.
Beside etcd such a player should be 1.3 times as fast, and is 1.19.

**Three trips cannot do it.** A model of distances, with nine voters drawn at random on one continent, gives these medians of our time over that of four trips by the best leader:

| three trips, by the coordinator that is best for four | by the one that is best for three | two trips | measured beside etcd |
| --- | --- | --- | --- |
| 0.833 | 0.828 | 0.67 | 0.84 |

We had guessed 0.75 for three trips, and blamed the choice of coordinator. But a leader is central, so the trip that receipts save is a short one.

## What two trips could gain

`a2bcb1e7` has both rivals, without recovery. The player sends its action to the voters as well as to the coordinator. Each voter syncs and tells the watchers. The coordinator's draft also takes two trips, so the player needs
no copy of the cell's state.

- **A lent lead.** Only a lone player does so, to the five nearest followers, and a majority commits.
- **Fast Paxos.** Any of up to eight players does so, to all followers, and seven of nine commit.

No proposals collide in that build, so these are upper bounds. Simulated at 400 peers for 45 s, with 60 KB cells and modelled QUIC, on seeds 7011 to 7013:

| | | `seen_ms.p50` | `seen_ms.p99` | `by_another_ms.p99` | packets a second |
| --- | --- | --- | --- | --- | --- |
| `evening` | three trips | 78, 80, 78 | 125, 117, 121 | 125, 116, 121 | 77, 73, 73 |
| | a lent lead | 67, 66, 68 | 122, 114, 118 | 126, 116, 120 | 83, 79, 79 |
| | Fast Paxos | 66, 68, 66 | 121, 114, 117 | 125, 118, 120 | 96, 94, 95 |
| `worldwide` | three trips | 130, 131, 126 | 295, 282, 252 | 292, 271, 238 | 97, 106, 103 |
| | a lent lead | 114, 117, 115 | 288, 275, 246 | 298, 284, 247 | 102, 113, 119 |
| | Fast Paxos | 124, 124, 119 | 282, 274, 230 | 290, 264, 214 | 120, 129, 124 |

In the comparison's case of one player, a lent lead took the simulated median from 78, 105 and 106 ms to 65, 89 and 75. That would be about 1.4 times as fast as etcd.
Neither rival changes a crossing or copies anything. Both need no more handshakes than receipts do, but for Fast Paxos's three more voters. Both make a voter sync twice for each action.

## Why neither is kept

A lent lead gains at most 2.5% of the p99 and an eighth of the median, for 5 to 15% more packets. Fast Paxos gains 3 to 9% of the p99 for a quarter more. A peer already sends far more than its target of 40.
And what is missing from that build is the dangerous part:

- **If the player writes log entries,** it can send two different ones with one epoch and index. Raft takes them for the same. Any player could then fork or halt any cell that it stands in alone, and a key costs seconds.
- **If voters keep the action beside the log,** as in CURP, a cheat can mislead only itself. With one proposer for each index a plain majority will do, and the coordinator may go on proposing: a collision costs only the third trip.
  This is the design that we would build. But a saved action is then for a moment in no log. Ballots must carry it, the winner's opening entry must include it, and so must the restart rule, a thaw's rank and deposit,
  and backups. Each of those has lost data before, with less to keep track of. It has no model check.

Turn to that design if the median comes to matter more than a peer's cost. A player's own peer already coordinates, in two trips, where the DHT has made it a voter.
