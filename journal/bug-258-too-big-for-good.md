# 258. A cell that had once been too big for a peer was refused for good

**Found by** a developer, after a tester saw groups stay short under a `--max-disk` of 16 to 20 MB.

**How it showed.** In a story, a group stayed at eight voters though the only other peer had come to have room, and was at no limit.

**Cause.** A peer remembers the cells that it found too big, so that it does not win every canvass and then decline. It forgot them only at a restart.

**Fix.** It remembers how much room each would have taken, and is a candidate again when it has that much.

**Test.** `limits::a_peer_that_found_a_cell_too_big_takes_a_seat_in_it_once_it_has_the_room`.

**Cost.** None.

**What is meant.** The tester's run was not kept, and may have shown something else. A peer declines seats if 2 MB more would take it past 70% of its room, which is its limit less 4.6 MB ([limits.md](limits.md)).
So under `--max-disk 16MB` it declines from about 6 MB, of which a log counts four times, and `status` says that it is at its limit. The rest is for the cells that it has to grow in.
