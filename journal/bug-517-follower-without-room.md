# 517. A follower had no room for the successor's cells

Found by a model as a lead, and then shown on real processes.

**How it showed.** Bo hosted 18 MB under a limit of 40, and followed. He got no seat in the heavy cell, and `status` named no limit. When the founder quit, that cell stopped.

**Cause.** The old world is kept and counts towards the limit. Only `refound` checked for room.

**Fix.** `follow` and `join` change nothing unless the limit leaves room to take as many seats again. They name a limit that does.

**Cost.** A peer that is near its limit must raise it to follow, also in a large world that could do without its seats.

**Left.** The command does not know a limit that only the running peer was given.

**Test.** `limits::a_follower_is_not_left_without_room_…`, which failed before.
