# A torn write took the saved actions that shared its sector

**Found by** a tester (a model). With the first sector of one write left as noise, a lone voter's world never opened, and its successor lacked saved writings.

**Cause.** Each frame began right behind the last.

**Fix.** While any group of one or two needs the peer's vote, frames are padded to the end of their sector. The padding is inside the frame, so old logs are read as before.

**Cost.** Each commit of such a peer takes at least 4 KB, so its log is compacted after some 500. Voters of larger groups were left out at first: see [449](bug-449-torn-sectors-of-three.md).

**Tests.** The store's `restores::a_write_that_spoils_its_sectors_…`, which failed before.
