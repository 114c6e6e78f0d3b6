# 202. Hosts that had been left behind kept one of a pair from its lost seat

**Found by** a developer, who varied the story of [194](bug-194-pair-in-a-large-world.md).

**How it showed.** A large world dwindles to Ann and Bo, and Bo loses his disk. Those who left first come back, and the last to leave do not. In six draws of eight some cell stayed frozen, though both of its voters ran.

**The cause.** Bo takes a seat back only from a known voter. He had believed the hosts who came back, whose roster was from before Ann had a seat, and only two witnesses of a later roster could change that. Ann was the only one.

**The fix.** A group without a coordinator listens to an admitted peer that knows its member ids and claims a later roster, so Bo's replica would have listened to Ann. Now his peer does so in its place: if a known voter
has called the very seat that Ann calls, her roster is later, and a search has found no coordinator (`host/lost_seats.rs`).

**Test.** `lost_seats::so_it_does_though_former_fellows_come_back_…` fails without the fix.

**Cost.** What a former member could do to a replica in a group without a coordinator, it can now also do to a peer that has lost that replica ([SECURITY.md](../docs/SECURITY.md#who-speaks-for-a-cell), the third exception).
Hosts who knew neither of the two are bug [203](bug-203-stale-hosts-who-knew-neither.md).
