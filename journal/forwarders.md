# Forwarders that lie on the way

**The problem.** In ordinary homes a quarter of all pairs cannot talk directly: one router is symmetric, and the other is not open. Such a pair kept
whichever forwarder had answered first. That was mostly the callee's rendezvous peer, chosen by key, and so as likely as not on another continent or a thin line.

**What was built.**

- A hidden peer holds one more rendezvous peer, chosen by its measured round trip, if those nearest its key are 50 ms worse (`peer/src/net/rendezvous.rs`).
- A pair in use tries the open peer whose location promises the shortest way, and moves if a ping that way really is quicker (`link/src/forwarders.rs`).
  The far end is asked to dial the candidate, since nobody can dial a hidden peer without another forwarder.
- Both count a forwarder as farther by what its line lacks in room, so that the nearest is not everybody's.

## What each gained

`worldwide` with 300 peers for a minute, one simulated run each, before cells were placed near their players. Nearly all coordinators were open then, so few actions met a forwarder.

| | `seen_ms` p99 / p99.9 | `longer_path`, mean and near p99 |
| --- | --- | --- |
| Neither | 497 / 712 | 3.7, 18 |
| Only the near rendezvous peer | 534 / 740 | 4.4, 46 |
| **Both** | **465 / 564** | **1.5, 5** |

The near rendezvous peer was expected to be most of it, and showed no gain by itself. It is kept for first calls and for thin lines, where it was not measured apart.

## The herd

At first a forwarder's room was its spare uplink, though it forwards only a quarter, and the figures of those who are no partners were old. In `poor-lines` with 500 peers, a few forwarders then had
sessions with over 400 each. They were offered up to 25 Mbit/s of copies and carried 3 to 10, since a chunk has left whole before its loss shows.

Now the room ends at a third of the line, old figures are asked for again, and a forwarded copy goes at 1 Mbit/s at most.
