# 1040. A peer that returns in a backlog finds its seats promised to others

**Found by** `repairs::a_peer_that_returns_in_a_backlog_…`, which wants two thirds of the seats back. It got 161 before `b14ad935` and gets 145 since. The two runs part in their third second, in when idle coordinators are driven.
The earlier code fails on seed 2, and passes on seeds 1, 3 and 4. So the story passed by luck, and that change only shifted it.

**Cause,** by the trace and by reading. A group polls only while it has a vacancy that no recruit is copying for. A recruit in a backlog copies for minutes, and is never replaced by a peer that already has the chunks.
Which groups have recruits when the peer returns is chance.

**Wrong guess:** that the returner refused cells that it held. The two refusals that were traced were of cells whose chunks it lacked.

**Not mended.** A coordinator could poll a former voter that has spoken again, and give it a copying recruit's place. It must then keep to the key's neighbourhood and the quotas, and do so only once, or any guest could take seats and stop repairs.

`b14ad935` was taken out again, since its gain was never shown. The story passes unchanged, and seed 2 is the expected failure: `repairs::so_does_one_whose_seats_have_been_promised_to_others`.
