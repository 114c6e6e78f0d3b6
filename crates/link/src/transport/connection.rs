//! All that the transport asks of QUIC: a handshake, a reliable stream for each [`Class`], and keys.
//!
//! A peer always runs quinn behind these traits. They are public so that the simulator can put a lighter model there, in
//! worlds too large to hold so many real connections.

use std::time::Duration;

use wire::{Bytes, Malformed, PeerId, Time};

pub use super::datagram::SessionId;
pub use super::quic::{ACK_DELAY, INITIAL_RTT, MTU, PACKETS_PER_ACK, STREAM_WINDOW};
pub use crate::Class;

/// The length of an authentication tag.
pub const TAG: usize = 16;

/// Begins connections.
pub trait Endpoint: Send + Sync {
    /// `tag` shows that the call comes from this world.
    fn dial(&mut self, now: Time, session: SessionId, tag: [u8; 8], peer: PeerId) -> Option<Box<dyn Connection>>;

    /// Takes a packet of a session that we do not have, in case it is a call. `origin` stands for the path that it came by.
    fn receive(&mut self, now: Time, session: SessionId, origin: u64, packet: &[u8]) -> Option<Box<dyn Caller>>;

    #[cfg(test)]
    fn open_connections(&self) -> usize;
}

/// Somebody who waits for an answer. To drop it is to ignore it.
pub trait Caller: Send + Sync {
    fn tag(&self) -> &[u8];

    /// Whether it has shown, by answering a retry, that it can be reached at its origin.
    fn is_proven(&self) -> bool;

    /// The packet that asks it to.
    fn retry(self: Box<Self>) -> Option<Vec<u8>>;

    /// After a failure, `refusal` may hold a packet that says why.
    fn accept(self: Box<Self>, now: Time, refusal: &mut Vec<u8>) -> Result<Box<dyn Connection>, Failure>;
}

pub trait Connection: Send + Sync {
    fn is_dialler(&self) -> bool;

    /// Once it is open: the loan that the other side has shown, if it is a visitor's peer. Its date has not been checked.
    fn loan(&self) -> Option<wire::Loan> {
        None
    }

    /// Returns whether the packet was new, and from the peer. Then [`poll`](Self::poll) until it returns nothing.
    fn receive(&mut self, now: Time, packet: &[u8]) -> bool;

    fn poll(&mut self) -> Option<Event>;

    /// Appends what has arrived in order on a stream.
    fn read(&mut self, class: Class, bytes: &mut Vec<u8>) -> Result<(), Malformed>;

    /// Takes as much as the stream's window allows, and says how much that was.
    fn write(&mut self, class: Class, parts: [Bytes; 2]) -> Result<usize, Malformed>;

    /// Puts one datagram's worth into the empty `packet`, if there is anything to send.
    fn transmit(&mut self, now: Time, packet: &mut Vec<u8>);

    /// When [`tick`](Self::tick) is due.
    fn next_wake(&mut self) -> Time;

    fn tick(&mut self, now: Time);

    /// Has the next packet ask for an acknowledgment.
    fn ping(&mut self);

    /// Has the next packet be an acknowledgment, if one is being delayed. Returns whether one was.
    fn hasten_ack(&mut self) -> bool;

    /// Measures the round trip afresh.
    fn path_changed(&mut self, now: Time);

    fn mtu(&self) -> usize;

    fn rtt(&self) -> Duration;

    fn lost_packets(&self) -> u64;

    /// Encrypts what goes beside QUIC, once the connection is open. No serial may be used twice.
    fn encrypt(&self, serial: u32, header: &[u8], text: &mut [u8]) -> [u8; TAG];

    /// `text` ends in its tag. Returns the rest, if it is from the peer.
    fn decrypt<'a>(&self, serial: u32, header: &[u8], text: &'a mut [u8]) -> Option<&'a [u8]>;
}

pub enum Event {
    /// With the other side's key. For a visitor's peer, that is the player's.
    Opened(PeerId),
    Readable(Class),
    /// A full window has room again.
    Writable(Class),
    Failed(Failure),
}

pub enum Failure {
    /// The two sides have different protocol versions or game rules. Only a caller names its version.
    OtherRelease(Option<u16>),
    Other(String),
}
