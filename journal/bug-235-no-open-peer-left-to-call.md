# 235. Without the DHT, a peer behind a symmetric router outlives every open peer that it knew (open)

**Found by** the swarm, seed 1200623 at `bf2873e`.

**How it shows.** All open peers of a world of fourteen quit together. Within the last half second of their goodbyes, new open peers join through them, and the world goes on around those. One peer behind a symmetric router
has not yet heard of any. It stays alone, and its player's actions are refused for want of a majority. Nothing is lost or forked. The scenario has no DHT.

**Why no peer can mend it.** A symmetric router lets a packet in only from an address that its peer has called, at a port that only the one called has seen.

- *Others cannot call it.* The newcomers were told of it and tried, as did its fellow members. A forwarder would have to be somebody whom it has called, and who could answer.
- *It cannot call the hidden peers that it knows.* Their routers want its port first, and only an open peer could see one. It would be another for each of them.
- *It knows no open peer that runs.* Its table, its address book and its rosters are all from before the newcomers had joined.
- *It could be told sooner, but not always in time.* A longer goodbye, or a leaver's list of its latest contacts, only moves the moment: the last forwarder may crash, or the peer's own line be down meanwhile, as in the test.

What is left is a meeting place outside the world, which is what the DHT and host names are for, or guessing among 65,000 ports, which [needs the DHT too](punching.md).
[GETTING-STARTED.md](../docs/GETTING-STARTED.md#finding-a-world-that-has-moved) promises the way back only by those means, and now says what happens without them. The swarm turns the DHT on for a peer that had [crashed before any of the running open peers came](fresh-seeds.md#a-player-who-can-reach-nobody). Any other such seed fails.

**Tests.** `routers::a_symmetric_peer_that_knows_no_open_one_finds_the_world_without_the_dht` is expected to fail. `it_finds_it_by_the_dht_or_by_a_new_invite` passes.
