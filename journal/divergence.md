# Noticing replicas that differ

## The problem

Two things can differ. **States:** one log, applied with a bug or in bad memory. Nothing compared them, an entry that did not decode was
skipped, and a replica whose checkpoint did not decode went on acknowledging. **Logs:** after a disk is rolled back, two coordinators
write different entries at one index and epoch. Raft assumes that this cannot be, so it splices them, or overwrites the shorter history
with an image. The bug `MergeHistories` turns the new checks off, and the stories in `crates/lab/sim/tests/planted.rs` show both again.

## Where the chain lives

| option | result |
| --- | --- |
| In the cell's state, at apply. Not built. | The first plan. By then Raft has appended and acknowledged, so it could report a splice but not prevent one. A follower that defers applying would be late as well. |
| In the log, checked before Raft sees a message. | Prevents a splice while the entries are in memory. Once the longer side has a checkpoint it cannot tell a fork from a laggard: with `OPENINGS_KEPT` at 1, four epochs against one end with the lone voter swallowed. |
| The same, and a checkpoint keeps the chain of each epoch's first entry. | A list like Couchbase's failover log or PostgreSQL's timelines. But first entries were empty, so two histories that elect the same epoch at the same index had the same list. Without `draw_opening`, `nor_once_one_side_has_gone_on_and_forgotten_them` loses "one history". |
| **The same, with a first entry drawn at random.** | Kept. It takes no extra entry and no packet. |

An append and its answer carry four bytes of the chain and an epoch, six bytes in all. Other messages carry a position of about twenty.

Reading for other ways to lose a history found three, all of them erasures. A longer history could dismiss a member of the shorter in
answer to an append that it could not check, or when it shed a member that had never acknowledged anything. And an orphan gave up its
replica for any later configuration that two witnesses named. Each now waits for somebody who has compared positions.

Two groups that have drifted apart exchange no Raft message. They meet because each keeps trying to recruit the other's hosts.

**Who stops at a fork?** Nobody who has a majority of their own. Stopping both would let one rolled-back disk, or one forged position,
freeze a sound group of nine. So a lone voter goes on writing to its own history, with the alarm on its page.

## Comparing states

Checkpoints fall at different places on different replicas, so a digest is taken at every 128th proposal, which is about as often, and
where the cell falls asleep, which all pass and where the state is encoded anyway. The coordinator sends its own: eight packets for
128 entries, and none for an idle cell. Only a mismatch makes the others speak. The coordinator does not judge, since it may be the one
that is wrong: each replica counts the votes against itself.

A replica that halts answers that its seat is vacant, which gets it replaced even in a group of three. It does not erase itself, which
would have been simpler: an entry that no replica can read would then have erased the cell.

## What it costs

Simulated, 400 peers for five minutes, one run each, at `4633c03` and `17ecc5a`. The simulator ran on a busy machine.

| | evening, before | after | festival, before | after |
| --- | --- | --- | --- | --- |
| `seen_ms.p99` | 182 | 182 | 225 | 218 |
| `packets_per_s`, mean | 96.0 | 96.4 | 121 | 120 |
| `uplink_share`, mean | 0.0298 | 0.0301 | 0.0364 | 0.0366 |
| `log_kb`, mean | 110 | 112 | 101 | 103 |
| The simulator's processor seconds | 118 | 117 | 172 | 180 |
| Its memory, MB | 557 | 577 | 731 | 748 |

A checkpoint grows by about ten bytes an election, up to 32 of them, which five minutes do not show.

An alarm is a violation in the lab, so every run also tests for false ones. Seeds 1,000 to 6,999 of the swarm raise none.

## Wrong guesses

- A player's position was first checked against what its new coordinator had *applied*. But players knock before the first commit, and
  the welcome then came at index 45 of epoch 4, which looked like a successor of index 44 of epoch 3. The version went from 15 to 10 without
  a word. A coordinator now looks in its whole log, and a player also holds each welcome to the version that it had before it knocked.
- A lone voter never answered a coordinator from a configuration that it did not know, so the side that could see the fork never heard.
- "An acknowledgment of another epoch at our index is a fork" would be false: a follower can learn of a commit from a later epoch while
  it still answers an earlier coordinator. Such an answer is now dropped, where Raft would have counted it.
- The planted acceptance of a deposed coordinator stopped being caught, because that coordinator now dropped the false answers. The
  planted code leaves out their anchor, and the story is unchanged.

## Left

- A replica that is many hundreds of elections behind may be overwritten unchecked: [bug 82](bug-82-forks-from-long-ago.md).
- A player misses a longer history that branched off after its last welcome. Chaining the batches of events would close that, for four
  bytes in every packet to every watcher.
- One history of a cell can still send an avatar that the other has too. Only [numbers that are given out twice](bug-78-reused-transfer-numbers.md) are checked.
- Alarms are not kept on disk. A fork is found again whenever its two sides next meet.
