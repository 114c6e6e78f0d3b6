//! How QUIC is set up. It gives us the handshake and reliable streams. Addresses, timing and pacing are ours.

use std::any::Any;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{AckFrequencyConfig, TimeSource, TransportConfig};
use wire::Time;

use super::datagram::SessionId;
use crate::Class;

/// With our header, this still fits PPPoE and most tunnels. On a narrower path QUIC notices the black hole and falls
/// back to 1,200. What is wrapped for a forwarder goes in [halves](super::halves).
pub const MTU: u16 = 1290;
/// A slow round trip on one continent. The first packet of a dial is sent again after three of these.
pub const INITIAL_RTT: Duration = Duration::from_millis(100);
/// The only window there is: what may be on its way on one stream. A view or a page fits, so neither waits for a reply,
/// and a copy to one peer 80 ms away can reach 10 Mbit/s.
pub const STREAM_WINDOW: u32 = 128 << 10;
/// A recruit on a thin line copies from eight holders at once, and must not spend its uplink on acknowledging them.
pub const PACKETS_PER_ACK: u32 = 8;
/// For an acknowledgment that has nothing to ride on. It is QUIC's default, which quinn has no setting for.
pub const ACK_DELAY: Duration = Duration::from_millis(25);

pub fn config() -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold((PACKETS_PER_ACK - 1).into());
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams((Class::ALL.len() as u32).into())
        .max_idle_timeout(None)
        .initial_rtt(INITIAL_RTT)
        .initial_mtu(MTU)
        .mtu_discovery_config(None)
        .stream_receive_window(STREAM_WINDOW.into())
        .datagram_receive_buffer_size(None)
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(OpenWindow));
    Arc::new(config)
}

/// QUIC counts time from an arbitrary instant. Which one makes no difference to anything.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn instant(time: Time) -> Instant {
    *ORIGIN + Duration::from_micros(time.0)
}

pub fn time(instant: Instant) -> Time {
    Time((instant - *ORIGIN).as_nanos().div_ceil(1000) as u64)
}

/// The address that QUIC believes a session to have, for all its life. A caller's has the `salt` of where it called from,
/// which makes a retry token good only from there.
pub fn made_up_address(session: SessionId, salt: u64) -> SocketAddr {
    let mut octets = [0xfd; 16];
    octets[1..6].copy_from_slice(&session.0);
    octets[8..].copy_from_slice(&salt.to_be_bytes());
    (Ipv6Addr::from(octets), 1).into()
}

/// The peer's own time, by which retry tokens expire after QUIC's usual 15 s.
#[derive(Default)]
pub struct RetryClock(AtomicU64);

impl RetryClock {
    pub fn set(&self, now: Time) {
        self.0.store(now.0, Ordering::Relaxed);
    }
}

impl TimeSource for RetryClock {
    fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_micros(self.0.load(Ordering::Relaxed))
    }
}

/// Leaves congestion control to the scheduler, which sees the whole uplink where QUIC sees one connection, and which backs
/// off on delay, long before the loss that QUIC would wait for.
#[derive(Clone)]
struct OpenWindow;

impl ControllerFactory for OpenWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

impl Controller for OpenWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    /// Beyond 32 bits, which also switches off QUIC's pacer.
    fn window(&self) -> u64 {
        1 << 33
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
