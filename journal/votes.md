# Votes in a small world

**The problem.** A group never shed below five on suspicion. Among friends, each silent leaver therefore kept a vote, and even a peer that
stayed on was soon outvoted by the absent. One friend who vanished from a pair froze the other.

We measured with `scenarios/own/week.toml`, at five-minute evenings and 0.3 actions a second: 3, 5 and 10 friends, twelve seeds each, 766 visits.

## Four rules

All shrink only while the coordinator knows of fewer than nine running peers. A large world never gets there, so it keeps its floor
([swarm.md](swarm.md)). We first thought of "nobody to recruit", but a friend who is still copying, or whose disk is full, would hold the votes up.

| rule, with one always-on peer | visits that can play | within 5 s |
| --- | --- | --- |
| The floor of five, as before | 59% | 46% |
| Follow the population down to two | 82% | 75% |
| **Follow it down, and of two the one who stays longer votes alone** | **100%** | **100%** |
| Only always-on peers vote, while there is one (`3d1ebfb`) | 100% | 100% |

The last two are equal there, so what counts is what is lost if that machine dies for good. We looked at five friends' disks every ten seconds
(`examples/spare_dies.rs` in that commit).

| it dies while somebody is online | the world goes on | events that no other disk knows of, p99 | with nobody online |
| --- | --- | --- | --- |
| The floor of five | 25% | 2 | 348, and in 9% of moments some cell is on no other disk |
| Down to two | 37% | 1 | 2 |
| **Down to the one who stays** | **47%**: whenever three are online | 1 | 3 |
| Only always-on peers | never | 2 | 3 |

So the simplest rule makes that machine a server, and we did not take it. The last column is small because leavers are now *demoted*, not removed,
and so keep their copies. Before, a goodbye erased them.

## Who stays longer

An always-on peer, or else the one whose earlier runs were longer. Comparing uptimes was the first idea, but two coordinators could then choose differently,
and a world whose cells have different lone voters needs both. So the figure is fixed at the start of a run. Equals stay a pair: neither choice would be better, and two disks are.

Without an always-on peer, and with fixed addresses, the floor let 28% of visits play, following down to two 46%, and the tie 48%. That is under the 60% to 70% that
real peers gave for the old rule, because this week is another: its visits overlap less. All friends here have the same habits, so the tie has little to go by. No visit
was kept waiting once its cell's voters had run for 10 s, where the old rule kept a quarter of them.

## What the week and the swarm found

- **A lone voter has no second witness.** With 30 friends, a returning peer took 5 s to learn that its 29 contacts were gone, believed no lone voter until then, and
  one visit waited 68 s. A lookup now widens while most are silent. A small world's coordinator asks its contacts without a lookup, and a replica
  that the group has dropped is given up when the group asks for its peer again, not after 30 s. Within 5 s went from 95.8% to 99.8%.
- **From one voter to three there are two.** A cell froze because the first to be promoted had died a second before. Now it is the one heard last.
  Two round trips of risk are left, and only joint consensus would remove them.
- **A returning learner waited 27 s** for its first entry: see [raft-crate.md](raft-crate.md).
- **The two who are left of three split the vote,** twice running. In a bare majority the one with the higher id now withdraws.
- **A full disk cost a third voter its vote,** and a second full disk then stopped the pair before it could give it back. One that still runs now keeps its vote, if the others are equals.
- **Seed 1000001906.** A voter that did not know of its demotion was elected by those who did, stepped down, and was followed for ever.

The model check needed no new guard. It now has members who keep their replicas without a vote, and seven scenes in which the last votes change hands.

## Three online, and one could not be spared

`fragile_s` times each stretch in which three or more run and some cell has no voter to spare. Among 20 or 30 friends it reached 23 s. We had blamed the copying,
but with empty cells it was as long. The trace showed protocol:

| cause | remedy |
| --- | --- |
| A returning friend is invited to every cell at once. Only 16 unproven messages of one sender are held, and the rest were repeated after 3 s, or given up. | Among few, an invitation needs no proof. Any single witness was believed there already. |
| At its start a peer took all whom it remembered for running, and so the world for large. | It counts those who have answered in this run. |
| The coordinator learned of the friend from its lookups, which wait for the absent, and then at its next round of chores. | Any message will do, at once. |
| A friend that had to give up an old replica first was asked again only after a pause. | It says when it has, and is recruited then. |
| Real friends fetched chunks that lay in their own copy of the world. | They are linked in at the start. |
| Two friends fetched the same chunks through the one voter's uplink. | They take turns, and learners serve too. |

Keeping absent friends as members of every group would have needed rosters of 40, and would not help a friend who had never been a member. It was not built.

## What holds, and what misses

Simulated weeks have five-minute evenings, and real ones 69 s.

| | result |
| --- | --- |
| With an always-on peer: 2, 3, 5 and 10 friends on ten seeds each, 20 and 30 on six | All 1,764 visits played, all but one within 5 s, and no cell froze. |
| Three are online, and any one may be destroyed | Within 1.9 s with up to 10 friends, and 2.1 s with 20. With 30, five seeds hold and **one misses,** at 2.57 s. A friend who has no copy yet must fetch it: with `copies = false` it is 2.2 s for 10, and **7.7 s for 20.** |
| On real processes, 10 friends, two seeds | All 75 visits played within 5 s, and `fragile_s` was at most 1.5. Both **missed** `frozen.cells_ever`, by 0.2 ms in all: the lab recorded a new pair from one disk just before the other's. Its survey was mended twice in vain before those runs, and once more after them. |
| Without one | Of 65, 105, 159, 346, 344 and 527 visits among 2, 3, 5, 10, 20 and 30 friends, 71%, 71%, 44%, 41%, 40% and 47% played, and about a fifth within 5 s. The old rule gave real peers 60%, in a week whose visits overlap more. |
| Kept waiting, though their voters had run for 10 s | **One of 1,546,** among 30 friends. Without the rendezvous it is 24 of 610. |
| 200 drain to two always-on peers over three hours, and fill again | On three seeds no cell froze, and no action was refused. `fragile_s` reached 43, most likely while the third peer copied the world. |
| The swarm, 2,000 small worlds | No promise broken, and none failed to recover. In 13% a cell was lost for good, since wiping one disk of two can do that. |

With the survey's order mended, a further real week of ten friends held every line, with no cell frozen (`results/week-live-11.2.json`).
