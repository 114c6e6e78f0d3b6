# 295. A watcher took two of four voters for a majority

**Found by** the swarm, in a small world that was drawn again with other seeds. It came with [receipts](three-trips.md), and was in no release.

**How it showed.** Two of a cell's four voters lost their disks. The other two could commit nothing, and yet a player was shown actions as saved.

**Cause.** A watcher took the majority from the length of its route's list of voters. A route leaves out a voter who says that it does not host the cell, so the list had two, and both sent receipts.
The model of receipts counts against the coordinator's configuration, and the code did not.

**Fix.** A draft names its majority. A second reader then found the same count in two more places: a crossing could leave for a frozen cell, and three of nine could pass for the majority that lets
a sleeping log be erased. So a route now counts those whom it has left out, and `Hint::majority` is the one way to ask. The next reader found that a liar could name itself five times, so a route has each voter once.

**Tests.** The swarm's `failed/1000000115-6.toml`, and `voters_who_are_left_out_still_count_towards_the_majority`. The two other places were found by reading, and have no story.
