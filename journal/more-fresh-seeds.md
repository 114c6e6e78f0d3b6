# Two frozen cells, and what more fresh seeds found

It goes on from [fresh-seeds.md](fresh-seeds.md). None of these lost, forked or duplicated anything. Each seed in bold is kept in the swarm's `failed/`, and each story that is named was seen to fail without its fix.

## An undo that died with its coordinator

**Scenario 31934.** Of seven voters, the coordinator logged the demotion of one that had crashed, and vanished. The next was elected by four, the returned voter among them, and had to commit that. It left three of six.

The [undo](bug-20-late-removal.md) covers just this, but it was logged only on resigning, and a coordinator resigns once it has missed the rest. This one crashed 0.34 s after its election. The undo was only in its memory.

| option | |
| --- | --- |
| Log the reverse after the restart, in the old epoch | Unsafe. A coordinator sends entries while it writes them, so that index may be taken. |
| Let a candidate go back by the voters before | Unsafe. Another may be going ahead, two changes away. |
| Commit only with both majorities | A bare majority could then never finish the change, nor undo it. |
| Log the reverse at once, for any change that is not borne out as it commits | Nearly every promotion is committed a moment before it is borne out, so none would stand. |
| **The same for an inherited change only** | Its roll call may be of any age. A needless reverse costs three commits, and never a majority: whoever has one of the even group has one of the odd. |

The model already let any established coordinator log the reverse. A new scene has an heir do so among three voters, for a demotion (31,055 states) and a promotion (3.4 million). One of five voters had filled 10 GB after five minutes, and was stopped.

**What is left.** The commit is on the heir's disk one sync before the reverse. And a coordinator's own change still waits for its resignation, which takes a death within the round trip after the roll call, and then a crash.

Test: the group's `votes::an_inherited_change_is_undone_…`.

## The transfer was not late: its source was frozen

**Scenario 880022-39.** The suspect was the certificate that is kept for 30 s. That was wrong. The source had had no coordinator for 100 s.

It had four voters, all running. One was too old, and had halted at the switch. One had rebooted, and needed three witnesses. The halted one answered only that its seat was vacant, so two were left to vote.

**The fix.** A halted member answers `Confirm` and `Fetch`. It halts because it cannot vouch for its state, and a witness speaks only of its log and its epoch. In the model any process may be asked, whatever else it does, so that needed no change.
To count no old voter when shedding would stop all repair in a world that has yet to update.

Tests: the group's `halts::a_halted_member_is_a_witness_…` and `so_it_is_…`.

## Hidden peers took themselves for open after an update

**Seed 921475.** The newcomer was not open, as was first thought. Its invite named six peers behind routers, though a quarter of the world was open. Five of them had given up their go-betweens just after restarting.

A peer counts as open once a stranger's call gets in. When a release rolls through, both ends have forgotten each other, and the router's hole is still there. The verdict then stood for ten minutes.
When sixty peers restarted at once, 15 hidden ones took themselves for open. Seed 50002025 looks the same: 10 of its 28 restarted hidden peers had no go-between when its invite was made.

| option | |
| --- | --- |
| No call counts for 35 s after any restart | Every open peer would be unknown for that long, and relays are chosen among the open. |
| The caller says that it has just started | The same when all restart, and the wire changes. |
| **No call counts for 35 s at a peer that was hidden when it last ran** | One more record on the disk. Somebody who opens a port and restarts waits that long to be told so. |

Test: `routers::no_hidden_peer_takes_itself_for_open_…`.

## A group recruited the peer that it would drop

**Seed 2000921125.** The guess was a recruit that refused. It was admitted and removed, every 0.8 s. It would have spread the group better in some voter's place. But a group that withholds votes drops only a member who has none, and of those it was the least needed.

**The fix.** A candidate who brings no vote must be better than one of those who have none. This has no story, only the seed.

## One partner's clock made a line seem shared for good

**Seed 1050002558.** A newcomer refused every seat for two minutes, because it believed that somebody else was filling its uplink. Two peers' clocks had raced as it joined. A racing partner overstates how long it held a ping, so the least round trip comes out too short, and every true one seems late.
No later partner becomes a witness while a queue is thought to stand, so nothing could contradict it. That is by reading, and a story of just those steps shows the same.

**The fix.** After ten seconds, a verdict lapses that rests on under four witnesses who are under half of the partners. A real upload that outlasts most of a peer's partners is then taken for distance, as one is that was there at the start. In a world of two it stays.

Test: `homes::one_partners_racing_clock_…`.

## An outsider was passed over nine times

**Seed 50002388.** A wiped peer came back by the founder's invite, and so outside the branch that had most of the world. A group of five voters saw in each slow round that it would gain by that peer, looked up the key, and did not ask it until 96 s had passed.
By reading, outsiders far from the key were added only to a lookup that had found a full twenty. They now are to any, in a world larger than a lookup. The seed passes, but its history has shifted, and this has no story.

## The runs

The seeds ran on six successive builds, as the fixes came. So no one build has passed all 3,000.

| seeds | how many | failed |
| --- | --- | --- |
| large, from 50002000 | 400 | 50002025, 50002388 |
| small, from 1050002000 | 2,500 | 1050002558, and three for the judge's mistakes: 1050002068, 1050002748, 1050003366 |
| thaws, from 2050002000 | 100 | none |

## The judge

- **Stricter:** every cell that is not excused must have a coordinator. Running voters were enough, so 880022-39 was caught only because a traveller had been under way.
  The peers are asked. The judge's own record missed, in **seed 1050002068**, a lone voter that was elected for epoch 5 on a full disk, and again after its restart.
- **Stricter:** the DHT that a hermit is given helps only hermits. The others write the record, and dial nobody by it.
- **Looser:** in **seed 1050002748** three voters became two while both of those had full disks. Only the demoted one wrote that down. Then it and one of the pair were wiped. The judge demanded that the pair's seat be taken back. But the last disk has three voters, of whom two
  may have gone on without it, so to resume could lose what was saved. That is now a lost majority, if blows took both other disks and neither has a replica.
  In **seed 1050003366** only the coordinator knew, and it was wiped. The other two had rebooted, and by their own disks are a bare majority of three. That is now excused as any other such is.

## Two tests that flipped

**`breakdown::a_crowd_waits_…`** sat between two edges. From 3 Mbit/s up, 90 players need few relays or none. From 2.3 down the followers may pass entries on, which the breakdown could not trace: at 2.3, one seed of three failed for that.
A larger crowd did not widen the gap enough. The breakdown now traces those entries, which takes away the lower edge. The test has 1.8 Mbit/s, and demands of the median too what it did of the 99th percentile.

**`homes::…nine_hosts…`** is unchanged. It passed on each of eight other seeds, where a strong peer took over 6.6 to 10.3 s after the fall, of the 14 allowed. In the slowest it was recruited after 2.4 s and had the chunks after 3.5.
Its snapshot of 164 KB came only at 9.1 s, through the coordinator's 1 Mbit/s and beside the crowd's own traffic. So anything that a strained coordinator sends, or that deposes it, moves the end by seconds. That is the product's margin, and no luck of the test's.
A follower could send the snapshot instead. That is not built.

**A third, `seeds::a_transfer_to_a_cell_whose_…`,** flipped with these fixes. It demanded that no cell but the root be excused. Its scatter takes 12 of 26 peers at once, and cells 1 and 3 now stop at that instant, since their voters are others.
That line is gone. `open_peer::tests::such_a_world_gets_one_open_peer_and_no_excuse` and `transfers::a_transfer_between_cells_whose_…` make the same demand of a scene that is set by construction.

The followers' longer wait beside a recruit no longer counts a learner who is down. That has no test.
