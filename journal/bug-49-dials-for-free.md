# 49. A caller had a peer dial without end

**Found by** the review at `ac880b5`.

**Seen.** A caller asked a peer to forward probes to made-up keys at a third party's address. The dials filled all the peer's sessions, and 81 kbit/s drew 4 Mbit/s.

**Cause.** A probe was charged its length, and the dial that it caused nothing.

**Fix.** Every dial that another peer asks for, to forward or to help with a trial, goes through `Transport::dial_for`. The asker's address gets two a second,
and thirty at once. All together get a quarter of the uplink and at most fifty a second, never the last 256 sessions, and never more than 64 with one address.

**Test.** `hostile::one_caller_cannot_fill_a_peers_sessions_with_dials_nor_aim_its_uplink_at_a_third_party`, in the links' stories.

**Cost.** A peer that asks one forwarder about over thirty strangers at once waits for the rest, or asks another.
