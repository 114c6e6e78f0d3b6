# 194. One of a pair did not take its seat back in a large world (open)

**Found by** a developer, with the faults of swarm seed 401082 on another draw.

**How it shows.** Half of the peers leave and four disks are emptied, which takes the majorities of three cells for good. A fourth is down to two voters. Both run, but one has lost its disk and never takes its seat back,
so that cell stays frozen too. Nothing is lost or forked.

**The cause** has not been traced. In a large world a seat is returned only by a peer that is known as a voter and admitted (`host/lost_seats.rs`), and here both proofs may depend on cells that are lost.

**Test.** `seeds::one_of_a_pair_takes_its_seat_back_…` is expected to fail. It replays one draw, so an unrelated change may turn it red without mending anything.
