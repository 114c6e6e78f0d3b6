# Restarts: a disk cannot show that it is not an old backup

**The problem.** Raft assumes that a member's disk remembers. A home computer is restored from a backup, or its folder is
copied to a laptop and both run. Either way one seat can be counted on both sides of a partition.

## What we chose

1. **A member is a seat, drawn at random by its holder.** An empty disk has no seat, so it needs no protocol at all: it
   answers "vacant" and is replaced.
2. **A mark outside the folder** proves a disk current after a crash of the process, which is the common case.
3. **Otherwise the member is unconfirmed** until the others have vouched for it, as the starting design says.
4. **Lives.** The design's rule has a gap. An acknowledgment from before the restart may sit at the coordinator while
   none of those who vouch has the entry yet. So each unproven restart begins a numbered life, those who vouch record
   it first, and every message carries the lives that its sender knows (the crash vector of Michael et al.). The same
   fences a twin.

## Options that we dropped, by argument

- *Raise the epoch of everybody who vouches,* to fence the coordinator. They cannot know how high: a candidate may be many
  epochs ahead of all of them, with the forgotten vote in hand.
- *Keep only a floor* (vote for nobody whose log is below the best answer) instead of adopting that log. It is safe for
  entries, but the member would not learn the roster in which it has to find a majority, and it would vote before it had
  caught up.
- *Always shed and recruit again.* That is what happens anyway while the group has a majority. It cannot bring back a
  world in which every machine has rebooted.

## Wrong guesses

- "A majority of the other voters" is too few when the roster is even, which it is right after every shed. The model check
  found two coordinators in ten steps. It takes a whole majority, not counting oneself.
- Then we overdid it, and asked that of rosters that were only proposed. The swarm found six of nine voters waiting for
  ever. Half of a proposed roster is enough, since the roster before it has been vouched for in full.
- "A more up-to-date log has all my committed entries" is false (figure 8 of the Raft paper).

`model-checking.md` has the counterexamples, and `bugs.md` the nine ways in which a group could still get stuck.

## The cost

Lives ride on every message of a group that has had an unproven restart, 15 bytes a member, until those members churn
out. After a power cut of the whole world that is 135 bytes on each append.
