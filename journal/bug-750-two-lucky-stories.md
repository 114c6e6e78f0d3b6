# 750, 751. Two stories of the links passed by luck

**Found by** a change to acknowledgments, after which both failed. Without that change each failed on 5 of 16 other seeds too.

## 750. A queue on the way in was told late

It was noted at once, but reached the vitals only at the next review, up to a second later. Now a queue that is twice what partners believe is told at once.
`congestion::a_lasting_queue_on_the_way_in_is_told_to_partners_and_a_stall_is_not` then passed on 32 seeds of 32.

## 751. One session hid a full router

A line came back at 250 kbit/s behind 4 s of queue. A lost probe cut the estimate to 400, and no more probes were sent while dials met congestion. The [blind cut](bug-34-handshakes-fill-a-slow-line.md) should then have followed.
But it waited for silence, and one partner's session had outlived the queue. So the peer stayed cut off from the other 23, for the 30 s of the story at least.

Silence now ends only when a session opens, or an exchange is quick enough for one to. `estimate::a_peer_whose_line_comes_back_slower_does_not_keep_it_full_with_handshakes` then passed on 24 seeds of 24.
Meanwhile another change had made it end only with a new session once most partners are in doubt. Both rules are in the code, and the seeds were not run with that one alone.
