//! Every number that QUIC is given. The simulator's model of QUIC follows these.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{TransportConfig, VarInt};

/// The longest UDP payload. It fits PPPoE and most tunnels, and discovering a few bytes more would cost packets on
/// every connection. On a narrower path QUIC notices the black hole and falls back to 1,200.
pub const MTU: u16 = 1400;
/// It is in every packet, and a peer has too few connections to need more.
pub const CONNECTION_ID_LEN: usize = 4;
/// A slow round trip on one continent. The first packet of a dial is sent again after three of these.
const INITIAL_RTT: Duration = Duration::from_millis(100);
/// Time for four tries at a handshake. The layers above have given up by then.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// There are no keep-alives: the links probe whoever matters to them.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(23);
/// A connection that has been silent this long is not used again, since the other side may drop it while the packet
/// is on its way. It is [`POSTCARDS_FOR`], plus about as long as the links expect a connection to outlast its last word.
pub const TOO_IDLE: Duration = Duration::from_secs(21);
/// QUIC does not see postcards. When it has heard nothing for this long the next probe goes through it, and keeps it open.
pub const POSTCARDS_FOR: Duration = Duration::from_secs(8);
/// A pong, our own ping, and a second ping. If all meet silence, the peer may have restarted or we may have moved, and
/// only QUIC can find that out.
pub const MAX_UNANSWERED: u8 = 3;

/// Bytes that a connection may hold unacknowledged. The core paces itself far below this, so more means a dead peer.
const BUFFER: u32 = 4 << 20;
/// Bytes of probes waiting on one connection, each way.
const PROBE_BUFFER: usize = 64 << 10;
/// Bytes held for a peer during a handshake: a first exchange, with a few of the longest packets.
pub const MAX_HELD: usize = 512 << 10;
/// Four times what the coordinator of the largest planned crowd has.
pub const MAX_CONNECTIONS: usize = 4096;
/// Nobody is answered beyond this, so that callers cannot keep a peer from dialling its fellow voters.
pub const MAX_TO_ANSWER: usize = MAX_CONNECTIONS - 256;
/// Two for a simultaneous dial, and one for a restart or another address.
pub const MAX_PER_PEER: usize = 3;
/// Connections with one address: enough for a hall full of players, and a small part of the whole.
pub const MAX_PER_HOME: usize = 64;
/// With this many handshakes open, a caller must first prove its address, at the price of a round trip.
pub const BUSY_HANDSHAKES: usize = 256;
/// Handshakes answered in one flush. Each takes as long as a hundred packets, which would otherwise wait behind them all.
pub const ANSWERS_AT_ONCE: usize = 16;
/// Callers who wait for that: the largest planned crowd, and about a second's work.
pub const MAX_CALLERS_WAITING: usize = 1024;

pub fn transport() -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(2))
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .initial_rtt(INITIAL_RTT)
        .initial_mtu(MTU)
        .mtu_discovery_config(None)
        .send_window(BUFFER.into())
        .stream_receive_window(BUFFER.into())
        .receive_window(BUFFER.into())
        .datagram_send_buffer_size(PROBE_BUFFER)
        .datagram_receive_buffer_size(Some(PROBE_BUFFER))
        .congestion_controller_factory(Arc::new(OpenWindow));
    Arc::new(config)
}

/// Leaves congestion control to the core, which sees the whole uplink where QUIC sees one connection, and which backs
/// off on delay, long before the loss that QUIC would wait for.
#[derive(Clone)]
struct OpenWindow;

impl OpenWindow {
    /// QUIC's pacer lets through 2 ms of window / round trip at once: at 100 ms, the whole of a packet train.
    const BYTES: u64 = 2 << 20;
}

impl ControllerFactory for OpenWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

impl Controller for OpenWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        Self::BYTES
    }

    fn initial_window(&self) -> u64 {
        Self::BYTES
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
