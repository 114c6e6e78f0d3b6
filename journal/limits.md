# The owner's limits

## The problem

A peer takes whatever seats its place in the overlay brings it: about 90 MB at the peak, and ten times that at night. An
owner must be able to say "no more than this". But a seat cannot just be dropped, since it may be one of the five disks
that hold a saved action. And a cell that is already hosted grows whenever a player writes in it, at a pace that the
host does not choose: on loopback one client fills 16 MB in seconds.

## What was built

**A wall, in the store** (`store/src/quota.rs`). Room is taken before it is written to, and a write that finds none waits
as on a full disk. That state was already safe and tested. The wall alone makes the limit true, but a peer that hits it
counts as dead in all its groups, and cannot even write that it has left one.

**A policy, in the peer** (`peer/src/host/limits.rs`), which keeps it from the wall. Its room is the limit less 4.6 MB for
the log's slack, and a record counts four times, since a log grows to twice its records and compacting takes a second file.

| share of the room | the peer |
| --- | --- |
| spare chunks over half of what is free below 70% | erases them after 30 s, not an hour |
| 70% | declines seats |
| 80% | asks to be replaced in its heaviest cells, three at a time |
| up to 88%, spare chunks included | offers what is left to the coordinators of its cells. They count it down, and refuse *costly* actions that a majority has no room for: those over 2 KB, and all that write or paint |
| 95%, spare chunks included | ignores entries with such actions and images over 2 KB, refuses such actions, and hands over coordination |

Being replaced reuses the keeper's way with a group that has drifted: recruit a tenth voter, and then remove one. Ignoring
a message is what a network does anyway, so neither step needed a new argument for safety.

But a long entry that a majority ignores holds up all that follow it. Our first cure was a warning at 88% (`3da55cc`). It passed our story, and failed the
audit's thirteen writers in three runs of five, with up to 20 s in which nothing was saved: once a host had collected its spare chunks, they filled it again between two warnings. With the
room counted down, the longest wait of a short action in three runs of that fault was 0.05, 0.13 and 1.0 s.

**The uplink** has its wall in front of the socket (`node/src/throttle.rs`), which QUIC's own packets and detours pass
like all others. The peer measures it as it would a slow line, so coordination and relaying already avoid it. What
remained was a follower in many busy cells. If under a third of a limited uplink is spare for ten seconds, the peer now
declines seats and retires from its busiest. Yielding to another upload in the house is the gauge's doing (`pacing.md`).

## Measured

| what | result |
| --- | --- |
| One peer with `--max-disk 16MB`, written to until it refuses; `du` every 5 ms | 298 writings of 32 KB saved; at most 12.4 MB |
| The same limit on the founder among ten, while its cell grows to 16.6 MB | replaced, every writing intact; at most 12.7 MB |
| Two guests flood a detour through `--max-upload 800kbit` | 717 kbit/s over 3.2 s, a start of about 2 s included; the test fails with the limit lifted |
| A simulated follower of five busy cells, cut to 400 kbit/s | at its limit after about 20 s; two cells 10 s later, and stays so |
| `storm`, 150 peers, 30 s, no limit | the same `run.digest` before and after |

So about a fifth of so small a limit is never used. Most of that is the log's fixed reserve.

## Not built, and why

These were judged by reasoning, not measured.

- **Leaving as a goodbye does,** shedding first and copying after. It frees the disk sooner, but one owner's thrift would
  leave groups at eight voters, and many owners' at five.
- **Putting the cell's size in the canvass.** It would have changed every run's bytes. Instead a peer that finds a cell too
  big remembers it, until it has the room. Something was needed: the peer with the fewest seats wins every canvass, so without that memory a
  limited peer would be invited and decline for ever, and the group stay short.
- **Declining births.** In a world of five or fewer a birth needs every peer, so one full disk would close all new islands.

## What it still cannot do

- In a world of nine peers or fewer nobody can take a seat over. If a cell there needs the vote of a peer at its brim that has fallen behind, it
  waits until the limit is raised. `status` and `doctor` name the limit.
- Entries that add to no chunk are never refused, so a peer that nobody can replace may reach the wall if its cells' states grow.
- A folder that is over its limit at the start comes down only as its seats are taken over, and may first grow by 2 MB.
- The folder is measured at the start. Files that somebody puts there later are not seen until the next.
