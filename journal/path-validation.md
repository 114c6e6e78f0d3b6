# Believing a new address, a reset and a retry

**The problem,** found by reading. Three things were believed on less than their comments said.

- Any authentic datagram from a new address moved the path. A late one, or an eavesdropper's copy sent ahead, led the traffic astray.
  A peer could also aim its partner's traffic at a third party, by forging its own address.
- A reset needed only eight bytes that an eavesdropper had seen.
- A retry token was bound to its address by a hash without a key, and never expired.

**The options.**

| option | verdict |
| --- | --- |
| QUIC's own migration | Not tried. A session takes direct and forwarded paths under a header of ours, so QUIC never sees an address. |
| Move only on the newest datagram | Not tried. It stops the late one, but neither the copy sent ahead nor the forged address. |
| A challenge to the new address, as in RFC 9000 | **Chosen** (`link/src/transport/validation.rs`). |

All three tokens are keyed hashes (`tokens.rs`), so nothing is kept for a challenge. A reset's token outlives a restart, which is when it is needed.

**What it costs.** A peer that really moves is followed a round trip later. What it says from the new address is read at once.

**Traps.** A challenge must not draw a challenge, or two peers keep each other busy. Two who dial each other in different families each hear the other
off their own path, so the higher key gives way. The last packet of a handshake can be copied too, so a session opens where it was answered.

**What is left.** An eavesdropper who passes packets on both ways, faster than the true path, still gets in between.

The tests are `link/tests/stories/moves.rs` and `link/src/transport/tests/forgeries.rs`.
