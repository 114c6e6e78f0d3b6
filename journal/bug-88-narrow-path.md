# Bug 88: a narrow path never connected through a forwarder

**Found by** the review at `ac880b5`, as a suspect.

**How it showed.** Two peers that cannot talk directly never met if they, or their forwarder, were behind a tunnel that drops packets over 1,280 bytes.

**The cause.** QUIC pads a handshake to 1,200 bytes, and falls back no lower. Wrapped for a forwarder, that is over 1,300 on the wire.

**The fix** (`link/src/transport/halves.rs`). Items that would not fit 1,280 bytes go in two datagrams, and the next hop joins them.

**The test.** `forwarded_paths::a_pair_meets_and_copies_through_a_forwarder_though_a_path_drops_long_packets`, on real QUIC.

**The cost.** A new kind of item on the wire. A full datagram through a forwarder is two, which is about 5% more bytes and twice the chance of a loss, on any path.
