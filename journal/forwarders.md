# Forwarders that lie on the way

**The problem.** In ordinary homes a quarter of all pairs cannot talk directly: one router is symmetric, and the other is not open. Such a pair kept
whichever forwarder had answered first. That was mostly the callee's rendezvous peer, chosen by key, and so as likely as not on another continent or a thin line.

**What was built.**

- A hidden peer holds one more rendezvous peer, chosen by its measured round trip, if those nearest its key are 50 ms worse (`peer/src/net/rendezvous.rs`).
- A pair in use tries the open peer whose location promises the shortest way, and moves if a ping that way really is quicker (`link/src/forwarders.rs`).
  The far end is asked to dial the candidate, since nobody can dial a hidden peer without another forwarder.
- Both count a forwarder as farther by what its line lacks in room, so that the nearest is not everybody's.
