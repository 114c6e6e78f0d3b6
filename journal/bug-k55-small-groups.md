# K55. With under five voters, or two liars, nothing holds

**Found by** the swarm, in seed 700046101, and by design. **Not mended,** and no code was tried.

**What no design with majority quorums can prevent.** A lone voter is its own majority, so it can commit two histories. Of three, the liar and either other are a majority, which gives the fork of [K48](bug-k48-two-histories.md).
Of two, the liar is needed, and can [halt the cell](bug-k60-a-coordinators-powers.md). Friends must be able to play in ones, twos and threes. Two liars among five have a majority with any one honest voter.
Another cell asks only whether a majority has signed, so what such a majority commits can leave. Replaying the log would show an invention, though not a fork.

**Not covered.**

- Four voters. Their majorities share two, so one liar could be withstood. The guards begin at five by choice.
- Two liars among nine. The guards ask for a second voter, and could ask for a third.
- Invention in a group of two or three. An honest voter could still refuse a coordinator without votes, or an arrival without a certificate.
- A recruit that has applied a configuration of four, in a group that has grown since.

**Test.** `liars::one_of_four_who_has_not_won_is_not_followed` is expected to fail. It shows the first of those.
