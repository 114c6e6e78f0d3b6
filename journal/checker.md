# The checker: strict with evidence, silent without

[TESTING.md](../docs/TESTING.md#the-checker) says what it checks. This says why it is built as it is.

## The problem

It must judge 40,000 players while they play, in a small part of the simulator's time, and give the same answer on any
number of threads. And its evidence has holes. An avatar's arrival in an empty cell is seen by nobody, nor is the last
action of a lone player whose peer then dies. A checker that ignores holes misses lost items; one that does not allow for
them cries wolf in every run with churn.

## Decisions

These were reasoned, not raced: only the chosen form of each was built.

**No search for a linear order.** Cells number their events and an acknowledgment names its number, so every account can
be held to every other at once. A fingerprint of each version is kept for the whole run, eight bytes each.

**No global ledger of items.** One table of where each item is would need one order over all cells, and there is none: the
watchers of a destination may hear of an arrival before those of the source hear of the departure. Instead each avatar's
things follow its own player's stream, which is in order, and each cell's ground follows its replay. A difference across a
hole is kept to the end, and must then be covered by what that player's own untraced actions could have done: one unseen
`gather` excuses one new item, and an unseen `walk` none.

**The replay runs 10 s behind.** In a crowd, a newcomer's view is often ahead of the others' events. Jumping to it would skip
the rules' check of those events.

**`seen_ms` needs no events.** It joins acknowledgments (action, version) with visits (version, time). That is what made
sampling across machines simple: the same code runs afterwards on thinned visits.

**Own histogram.** Samples have fractional weights and may be infinite. Weights are integers, so sums do not depend on
order, and buckets are sparse, because there is one histogram for each figure and each 10 s.

## Cost

    cargo run --release -p driftmoor-judge --example load -- 40000 40 [900]

That sends each event to each watcher by itself, which is the worst case. The 32 cores were shared with other work (load
average 10 to 12), so these are upper bounds.

| 40,000 players | sightings a second | wall time for each second | peak memory, with the example's own world |
| --- | --- | --- | --- |
| spread by Zipf | 294,726 | 53 ms | 0.8 GB |
| with a crowd of 900, binary search in each visit | 1,090,136 | 214 ms | 1.3 GB |
| with a crowd of 900, a cursor in each visit | 1,090,136 | 161 ms | 1.5 GB |

The search was 36% of the profile; 29613da replaced it. What is left is mostly that one cell is judged on one thread.
The recording of `evening` at 960 peers is 206 MB, which is why large simulations keep none unless asked.

## Many machines

One recording of `evening` (960 peers, 10 minutes) was dealt out to six judges of 160 players each, as on real machines.

| | `seen_ms` p50 / p99 / p999 | `repair_s` p99 (samples) | `failover_ms` p99 (samples) | all six parts |
| --- | --- | --- | --- | --- |
| one judge | 128 / 178 / 306 | 19.4 (9,307) | 2,488 (137) | |
| one in 8, as for 960 peers | 128 / 178 / 295 | 18.4 (1,189) | 1,652 (18) | 6.6 MB |
| one in 313, as for 40,000 | 128 / 180 / 322 | 20.3 (29) | none (0) | 0.62 MB |

The last row is 103 kB a machine, so about 26 MB for 250. That is an extrapolation, and a full-size world has busier cells.
The weak figure is `failover_ms`: a sample has about as many failovers as a world of 128 peers, too few for a p99.

## What was wrong at first

- **Auditing the disks of a cell that cannot elect.** Swarm seed 385 reported a lost acknowledgment. Five of nine voters were
  left, one of them rebooted, so the cell was rightly waiting for a sixth, and no disk said that the last entry was
  committed. Such a cell now counts as frozen.
- **An excuse that came after the wait was over.** A watcher that missed an event, moved on, and then logged off was excused by
  the merged judge and not by the single one. The test that the two agree found it.
- **Every machine is told of every seeded avatar**, and took the actions of other machines' players for forgeries: 676 false
  violations when a real run was first dealt out. The hand-made histories had no seeded avatars.
- **An audit that was older than the satchel.** A starved live run of 900 players reported a duplicate that was none. The checker took
  2 s without a new action to mean that an avatar was at rest, but in an overloaded world an action is saved many seconds after it was sent,
  here after its cell's audit. Passing over such avatars would have hidden real faults in just the runs most likely to have them. Instead
  the audit may differ from the satchel in the items that the player saw move *at a later version*, and in no others. Writing the test
  showed that a late crossing raised the same false alarm, for an avatar in two audits or in neither.
