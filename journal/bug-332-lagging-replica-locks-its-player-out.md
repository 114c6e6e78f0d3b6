# 332. A lagging replica locked its own player out

**Found by** a tester, which is a model, on real processes.

**How it showed.** A player came back while a newcomer coordinated, and could not act for the 35 s in which its own replica copied the cell.

**Cause.** Answers from outside the replica's applied configuration were dropped, and the newcomer entered that only with the snapshot.

**Fix.** Members of the latest certified configuration are heard too, and so is the replica's own coordinator.

**Test.** `laggards::a_player_plays_through_a_newcomer_while_its_own_replica_catches_up`.

**Cost.** None.
