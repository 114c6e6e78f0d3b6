# K55. With under five voters, or two liars, nothing holds

**Found by** the swarm, in seed 700046101, and by design. **Mended for elections among four.**

**What no design with majority quorums can prevent.** A lone voter is its own majority, so it can commit two histories. Of three, the liar and either other are a majority, which gives the fork of [K48](bug-k48-two-histories.md).
Of two, the liar is needed, and can [halt the cell](bug-k60-a-coordinators-powers.md). Friends must be able to play in ones, twos and threes. Two liars among five have a majority with any one honest voter.
Another cell asks only whether a majority has signed, so what such a majority commits can leave. Replaying the log would show an invention, though not a fork.

**Four voters.** Their majorities share two, so a bare majority's signed votes are a mandate. `models/tests/mandates.rs` checks that with three honest voters, and refutes it without signed votes.
The group's guards now begin at four. That adds no timer: a member that missed the election is seconded by the third of any majority.
The guards on what a coordinator proposes, and complaints, still begin at five. They wait on timers, and we did not try them at four.

**Not covered.**

- Two liars among nine. The guards ask for a second voter, and could ask for a third.
- Invention in a group of two or three. An honest voter could still refuse a coordinator without votes, or an arrival without a certificate.
- A recruit that has applied a configuration of three, in a group that has grown since.

**Tests.** `liars::one_of_four_who_has_not_won_is_not_followed` failed before. `nor_is_one_of_three` is expected to fail.
