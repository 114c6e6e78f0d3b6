# K70. Floods

**Found by** reviews of the transport. **Not mended,** and no code was tried.

**Why no design can end them.** A line that is full drops honest packets before any program sees them. A peer that answers strangers must spend something on each before it knows who calls, so callers who use up its processor
take a newcomer's turn. And somebody who passes packets on unchanged, faster than the true path, cannot be told from a better route.

**Not covered.**

- The numbers: 60 addresses, and 640 sessions for one forwarder. They follow from limits that we chose.
- That callers without an invite hold connections. A newcomer could prove its invite in its first packet.
- That 50 Mbit/s in draws 2 to 8 out. QUIC's own answers could be paced.
- That the DHT's parser has had no audit.

**Test.** `floods::nor_do_they_keep_a_newcomer_out`, in `link`, is expected to fail. Its callers have an address each and no lineage, so they hold the table only for ten seconds at a time.
