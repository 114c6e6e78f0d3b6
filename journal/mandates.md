# One lying voter, and the lead

## The problem

Raft believes its members. By reading, one voter with altered code could do each of these with a single message:

- pose as the coordinator, in this epoch or a later one, or send a snapshot of an earlier one, and so overwrite any entry that its victim did not yet know to be committed;
- claim a long log, win, and bring a short one;
- name epoch 999,999, after which no election could ever be held, since the next epoch is of another era;
- say that an entry is committed which only a minority holds;
- tell each voter that a later copy of its disk had run. Then none was a witness for another, and the cell waited for its owners.

## What a vote has to show

Signed votes stop a poser, and no more. An entry is saved by A, B and the liar. The liar then wins with C and D, who lack it, and every signature is true.

| option | |
| --- | --- |
| Commit by a majority and one more | Every action pays, and a bare majority stops. |
| Elect only by a majority and one more | A bare majority never elects, which breaks promise 4. |
| The winner's log must pass through every voter's end | Three honest voters can have three different tails. And a follower that is behind cannot check that before it takes entries. |
| **One floor, and a majority and one more at once. Otherwise ask the rest** | Chosen. Only the last was built. |

The winner names one voter's end as its floor, and is held to it as entries come. The follower counts the voters whose logs ended no later. If they are too few, it asks the
others after 300 ms, and refuses the winner if two object. It does not wait for voters that it knows to be down, so a bare majority elects as quickly as before.
Since honest logs can differ so that every winner is objected to, a member refuses for 12 s at most.

Nothing is stored. With one liar, either the coordinator is honest or every other voter is. So a member that has restarted, or whose electors have all left, asks two fellows whom they follow.

`models/src/mandates.rs` has 1,449,903 states, and each of its eight guards is needed. Two are not obvious. A member far behind takes entries before it can check them against the floor. If its next
vote named those, the liar could use its own forgery as the next floor. And if they overwrote anything, an honest winner could lose a saved entry.

Simulated, 200 peers, of whom a tenth crash twice in 80 s:

| seed | `failover_ms` p50 / p99, before | after | packets a second, before | after |
| --- | --- | --- | --- | --- |
| 4601 | 429 / 1,286 | 440 / 1,288 | 362.9 | 363.4 |
| 4602 | 421 / 857 | 431 / 610 | 328.3 | 332.2 |

Each run has 18 to 34 failovers, and most of its packets are repairs. An election gains no trip, but waits for one more vote. By count it costs eight more packets, about 4 KB, eight signatures and some forty checks.

## Disturbing

A follower whose coordinator is well now votes only if that has signed a handover, or if it had granted the pre-vote. A coordinator must still give way to a member that is an epoch ahead, since an honest one can get there.
In `group/tests/stories/liars.rs` a liar tries everything twenty times a second, for ten minutes:

| | without a coordinator | at a stretch | elections |
| --- | --- | --- | --- |
| Each coordinator gives way after 1, 4, 16 s and so on | 18.1 s | 2.4 s | 15 |
| After 20, 160 and 1,280 s | 16.9 s | 3.1 s | 11 |
| And nobody waits for one who has lost twice in a row | 4.7 s | 1.5 s | 8 |
| **In place of that, an unseated coordinator tells the others** | 4.1 s | 1.5 s | 4 |

Longer pauses gained little, since the liar unseated each voter in turn. The third row was deleted once no story failed without it. Each of 25 other guards was taken out in turn, and some story failed for each.

The swarm found one more. A fellow could raise a candidate's epoch every 4 s, and failed campaigns come no oftener than that, so it could spoil them all. That pause now doubles, unless a second member has shown the epoch too.

## A coordinator that does nothing

It answers probes, so nobody misses it. A player whose action or session request goes unanswered now tells the voters (`host/replica/complaints.rs`). Each passes the signed action on, and watches its own log.
Once a majority has seen nothing come of it, they elect another, and give the liar no vote for half an hour. In the stories the action is saved within five seconds.

Moving the lead on the player's word alone would be simpler, but the liar is a player too. An honest coordinator takes a complained-of action whatever its load, so no complaint can hurt it.
That is why there is no complaint about an action that may rightly wait: a crossing, one that takes room, or any in a crowd. Nor is there one about a false refusal, a login, or events that are committed and withheld.

A commit also waits for the followers' disks. On real processes, followers whose syncs hung accused a sound coordinator. So a follower drops a complaint if, since hearing it, one of its own syncs has taken 500 ms more than its median.
If disks hold up a commit, the other followers are too few to depose anybody. A disk that is always slow still accuses, since the patience allows for that. The player complains again.

## A coordinator that votes the others out

Followers signed any change. So a liar could remove all eight, with true certificates, and they would erase their logs. Now a follower doubts the promotion of a key without a lineage, and in a world with recruits the loss of a
fifth voter that seems well (`host/replica/changes.rs`). This stops one key. It does not stop a liar that invites keys of its own, for followers check neither nearness nor quotas. Nor does it stop one
that keeps its group at five until somebody leaves.

## What is left open

**A liar that has been elected can still send different entries to different followers,** or tell a minority that an entry is committed. Both histories have all that was saved before it led, and
no log is erased. But the deceived are then of another history, and if they are too many the cell stops. That leaves no proof.

| option | why not |
| --- | --- |
| Sign every entry | By estimate 0.04% of a core for the mean peer, and 64 bytes in each of a crowd's appends. |
| Sign every sixteenth | A fork of one entry does all the harm. |
| Take two votes, changes or checkpoints by one key as proof | An honest voter signs those twice if its disk was cloned, or rolled back with a majority's. |
| Pairwise MACs on acknowledgments, passed on with the commit index | Stops a false commit, but not two true ones that share the liar, and proves nothing to others. |

The only statement that an honest key never makes twice is a coordinator's, within one reign, since no reign outlasts its process. So a proof needs a nonce that the candidate draws and the votes sign, and the
coordinator's signature over it, an index and a full hash. Only a machine that was cloned with its memory would then be wronged.

**A majority and one more for deliveries** was designed and not built. A forking coordinator can have each half remove one voter of the other, and five of eight is then enough. Changes would need the same rule first,
and that slows the shedding of the dead when it matters most.

**A player takes any voter's word that it coordinates** (`Lead`, `Assign`), and then its batches, snapshots, outcomes and session replies. Receipts do not help: they show that a majority has
some entry, and not that the draft is of it. Asking a second voter does not either, while one voter can rewrite the list of voters in a route. It needs a certified route, and a follower that applies each entry
ahead and puts a hash of the events in its receipt.

**A liar that asks for votes all the time** gets one from any follower that has just missed a probe, and that follower then unseats the coordinator. Only a liar that has lately done so itself is kept from that.

**A member whose applied configuration has four voters** has no guards, though the group may have grown since. The swarm's seed 700046101 has a liar deceive such recruits.

**A member that has rebooted** takes the best log that any one voter offers, and so a liar's. **Tales of later disks** no longer freeze a cell, but each costs its hearer a write and a round trip, and nothing paces them. One of the last count also ends the fencing of that seat's twins.
