# 45. Murals of eight bytes jammed every host with a disk limit, for good

**Found by** the review at `ac880b5`.

**Seen.** One player painted 8,000 tiny murals. Each took a block of every host's disk. Hosts with `--max-disk` ran into the wall and stayed
there, restarts included, and the others kept 393 MB.

**Cause.** Three things were counted by length: spare chunks, the room that an action takes, and whether an entry is bulk. And a peer erased spare
chunks only while its disk was idle, which a full disk never is.

**Fix.** Spare chunks are counted in blocks. A game says which actions store a chunk (`Intent::stores`), and an action that makes or adds to one is
*costly* at any length: it is charged its blocks, and refused `overloaded` where a majority has no room. A peer erases a spare chunk as soon as the write
that stopped naming it is durable, however stalled later writes are. Most murals of a flood are now never written at all: see bug 46.

**Tests.** `costs::short_murals_keep_within_the_disk_limits_of_most_hosts_or_of_one` and `a_peer_that_starts_with_a_full_disk_erases_its_spare_chunks`.

**Cost.** A cell whose hosts are full refuses short writings and murals too. Chat and all else go on.

**Left.** A limited host in a group whose majority has room falls behind during a flood. With 16 KB murals on loopback it touched the wall a few times a minute, each time
for under half a second where we looked. Its limit held, and nobody waited.
