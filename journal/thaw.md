# Thawing a cell whose voters are never online together

**The problem.** In `scattered` a quarter of the peers vanish, and each comes back once, for a minute. 122 of 3,000 cells froze, and 100 were still
frozen at the end. Every one of them had seen enough of its voters. Raft wants them at the same moment.

**The idea.** A thaw is an election for an epoch after all others, whose votes are counted by somebody else. A voter that *promises* hands over its log and
stops. With enough promises a *custodian*, which is another cell, commits a new group that starts from the best log. That is the master of Vertical Paxos.
Seen as an election, its safety needs no new argument about changes of voters: the best log is the candidate, and goes by the roster that it has applied.

## Decisions

None of the losers below was built, except where a figure is given. They were dropped by argument.

**How many promises: a majority and one more, always.** A bare majority of disks that are proven current would nearly do. But a voter can promise, be
rolled back, and be confirmed by five others before any of those has promised. Voiding its promise then needs the restart rule's lives inside the custodian.
One spare promise allows for any one old disk, whatever it forgets, and voters who come back have all rebooted anyway.

**Who decides when the parent is frozen.** The plan had the parent alone decide, with anybody storing promises meanwhile, since "a fallback custodian would
fork". But then a voter must promise with no custodian in reach, and a parent that is lost for good turns every passing freeze of its 512 children into a lasting one.
A fallback forks only if one promise can count at two custodians. So a promise names its custodian, as a vote names its candidate, and any of three may decide. The cost is
that two thaws can split the promises. A voter therefore joins any thaw that it finds, and moves to the one earlier in line.

**The root** was to have a far larger group. Nineteen voters would still freeze in 0.9% of such scatterings, against 4.9% for nine, and would need
their own rules in the keeper. Custody need not be a tree. The root is in the care of the middle cell, which every world has, and the line is a ring that is stuck only
if all of it freezes at once. In a young world that is no rarer than one cell's freezing, since its first cells have the same nine voters. Our first test on real processes found
that out.

**Where the log and chunks are kept.** In the custodian's own state they would be repaired for free. But behind a partition half of a parent's 512 children
look frozen, which is 500 MB on nine peers that are needed more than ever. So the custodian keeps some 2 KB for each ward, and the five peers nearest the ward's key
hold the rest, as plain chunks. Often they have most of it already. They are also the founders of the successor, so the last step is a birth.

**A better log counts only once it is deposited.** Otherwise a coordinator that survived, whose log is longest by entries that were never committed, could promise, leave
within seconds, and hold the thaw up for good.

**How the custodian learns of a freeze, and of the voters.** It does not watch. Reporting each change of roster to the parent would be an entry there for each of
its children's repairs, and would be stale exactly when it mattered. The voters call, and the best log names them. A cell that is well sends nothing.

**Releases go one voter at a time, by rounds.** Calling the whole thaw off when a bare majority shows up would throw away the promises of those who have left. A release
begins a new round, and a promise counts only in its own, so the custodian keeps no list of void promises.

What was found later is in the files of bugs 11 and 21 to 26.

## Wrong guesses

- *"Whoever sees a majority online may release all of it."* A voter that had gone a moment before still looked online, and lost its promise. Now each releases only itself.
- *"Give a bare majority one chance each time that it comes together."* It mostly includes a rebooted visitor, cannot go on, and wastes the visitor's minute. And when it could go on, a voter
  whose patience had run out promised just as the others were released. A suspended member now notes who asks to be confirmed, so it knows whether they can resume. That removed
  the timer and its flags.

## The model

`crates/models/src/restart/thaw.rs` wraps the model of the group, so it has that one's changes of voters, candidates that go ahead, old disk and twin. A thaw may
begin in any state, so the group is always possibly alive behind a partition. It found no hole in the rule as first written. Each of nine guards has a
counterexample without it.

| scenes | states |
| --- | --- |
| Five voters, an election, an old disk | 1.1 M |
| Shedding two, gaining one or two, with an election in the middle | 28 to 159 thousand |
| Shedding up to three, shedding the restarted member, gaining two, each with an old disk | 25 to 637 thousand |
| Promises one by one, late promises and releases, among three or four | 64 to 597 thousand |
| Two custodians, with releases or with an old disk | 54 and 93 thousand |

Five voters from a cold start, with two custodians and an old disk, held in 24 M states, once. A change of five voters, an election and an old disk all at once did not finish, so each pair of those is checked, and
the swarm has all three. Lost logs and ceded promises have scenes of their own. The model leaves out deposits, which only liveness rests on, and the
successor's own birth.

## Results

`scattered` at its size, 600 peers and 3,000 cells, with the model of QUIC. Those that were not thawed came back by themselves.

| | frozen | thawed | frozen at the end | `final_seen_ms.p99` | violations |
| --- | --- | --- | --- | --- | --- |
| seed 1, before (0bce6ea) | 122 | | 100 | never | 0 |
| seed 1 (62594d2) | 129 | 108 | **0** | 176 | 0 |
| seed 2 (62594d2) | 223 | 215 | **0** | 172 | 0 |

The swarm's first 60 seeds with long outages pass: voters were released in 53 and a cell was thawed in 15. In 11 a cell stayed frozen and was waived. The swarm does not work out
whether such a cell had seen enough of its voters for long enough, so only the stories and `scattered` demand a thaw. With a thaw planted that needs a third of the voters, it finds a violation.

At the gate's sizes `outage` and `split` hold their lines. In `outage`, `saved_within_1s` went from 0.9910 to 0.9904, and `seen_ms.p99`, which lies on that edge, from 264 to 360. Placement
changed between the two runs too, and we have not told the causes apart. Voters that have promised do need a commit at their custodian before they can go on.

**Not measured:** a custodian with hundreds of wards of 2 MB, and the load on the root and the middle cell when tens of thousands of stranded peers ask them whether they have a thaw.
