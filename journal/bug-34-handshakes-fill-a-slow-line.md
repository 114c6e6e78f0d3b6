# Bug 34: a peer's own handshakes kept a slowed line full

**Found by** the review at `ac880b5`.

**How it showed.** A line stopped for 15 s and came back at 400 kbit/s, behind a deep buffer. The peer dialled its 24 partners at the old pace. Each
handshake waited in the router for longer than its three seconds, and was begun again, for good.

**The cause.** The estimate of the uplink changed only through open sessions, and there were none.

**The fix** (`Uplink::judge_silence`). If a peer sends over 150 kbit/s for six seconds, and calls or late answers reach it but no session opens, its estimate becomes half of what it sends, and
so again every three seconds. If the lowest estimate does not help, it sends at half of that, so that the router drains. The first packet from
anybody starts a probe.

A first version went by bytes and silence alone. It slowed an always-on peer whose friends were all away, and some joins in `weeks::` took 10 s.
`a_peer_whose_partners_are_all_away_keeps_its_estimate` now guards that.

**The test.** `a_peer_whose_line_comes_back_slower_does_not_keep_it_full_with_handshakes`, in the links' stories, at 250 to 600 kbit/s.

**The cost.** After more than six seconds in which packets only come in, a peer with many partners dials them at as little as 90 kbit/s until one answers, and must measure its line again.
