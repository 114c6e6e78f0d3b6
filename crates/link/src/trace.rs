//! What became of each message inside the network layer, for a shell that wants to know where time went.
//!
//! Nothing is kept unless the shell [asks](crate::Links::start_tracing), and nothing depends on it.

use wire::{Bytes, PeerId, Time};

use crate::{Class, Links};

/// Each happens at the time of the call that caused it.
#[derive(Clone, Debug)]
pub enum Traced {
    /// The core has handed over a message.
    Queued { to: PeerId, class: Class, at: Time, head: Bytes },
    /// The last byte of what was queued then has been put into a datagram for the first time.
    Dequeued { to: PeerId, class: Class, queued: Time },
    /// A handshake has ended.
    Opened(PeerId),
    /// This peer has taken a datagram to pass on.
    Forwarding(Bytes),
    /// A forwarder has brought this datagram of another peer.
    Forwarded { from: PeerId, datagram: Bytes },
    /// The core has been given a message.
    Delivered { from: PeerId, head: Bytes },
}

#[derive(Default)]
pub struct Trace(Option<Vec<Traced>>);

impl Trace {
    #[inline]
    pub fn note(&mut self, what: impl FnOnce() -> Traced) {
        if let Some(all) = &mut self.0 {
            all.push(what());
        }
    }
}

impl Links {
    pub fn start_tracing(&mut self) {
        self.transport.trace = Trace(Some(Vec::new()));
    }

    /// All that has happened since this was last called.
    pub fn take_trace(&mut self) -> impl Iterator<Item = Traced> {
        self.transport.trace.0.iter_mut().flat_map(|all| all.drain(..))
    }
}
