# 55. Idle connections used up the peer's file descriptors

**Found by** the review at `ac880b5`. With enough of them, which need no token, the peer's writes failed.

**Cause.** `http::serve` accepted without a bound.

**Fix.** The peer and the launcher keep at most 64 connections that have shown no token (`http/listener.rs`). The oldest is closed for a new one once it has had a quarter of a second, so idlers keep no player out.

**Test.** `client_api::idle_connections_are_closed_and_keep_no_player_out`.

**Cost.** Under such a flood a new client waits its turn, at about 250 connections a second.
