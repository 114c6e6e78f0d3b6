//! What the layers above say to the links, and hear from them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{Blob, Bytes, Contact, Packet, PeerId, Reach};

/// No message is longer, head and body together.
pub const MAX_MESSAGE: usize = 16 << 20;

/// What the transport sends, unseen by the links, to open a connection.
pub const HANDSHAKE_BYTES: usize = 1500;

/// What a message is for, most urgent first.
///
/// The first four are *prompt*: they leave at once unless the uplink is overloaded. The others are *paced*: they take
/// only what the uplink can spare. Messages of one class to one peer arrive in order, except that a prompt message too
/// long for one packet is paced, and that messages may pass each other when the route changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    Vote,
    Commit,
    Event,
    Lookup,
    /// What a player must have before they can act in a cell.
    View,
    /// A copy for a group that is in danger.
    Rescue,
    /// Any other copy.
    Repair,
}

impl Class {
    pub const ALL: [Self; 7] =
        [Self::Vote, Self::Commit, Self::Event, Self::Lookup, Self::View, Self::Rescue, Self::Repair];

    pub fn is_paced(self) -> bool {
        self >= Self::View
    }
}

/// Whether a peer answers, by any route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    /// No probe has failed since it was last heard. A stranger is up.
    #[default]
    Up,
    /// A probe went unanswered, and more are on their way.
    Suspect,
    /// It answers neither directly nor through others.
    Down,
}

/// What a peer says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    #[default]
    Well,
    /// Its disk is stalled or full.
    Sick,
    Leaving,
}

/// What a peer tells its partners, so that they can choose coordinators and relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    pub condition: Condition,
    pub reach: Reach,
    /// Its mean round trip to its partners, without queueing, with detours at their real cost, and with a handicap if
    /// it is hidden or its disk is slow. `u16::MAX` while unknown.
    pub remoteness_ms: u16,
    /// Zero while unknown.
    pub uplink_kbit: u32,
    /// The uplink less what the prompt classes use.
    pub spare_kbit: u32,
}

impl Vitals {
    /// Whether the uplink is known, and further from `kbit` than two measurements of one line would be.
    pub fn has_another_uplink_than(&self, kbit: u32) -> bool {
        self.uplink_kbit > 0 && self.uplink_kbit.abs_diff(kbit) > self.uplink_kbit.max(kbit) / 4
    }
}

impl Default for Vitals {
    fn default() -> Self {
        Self {
            condition: Condition::Well,
            reach: Reach::Unknown,
            remoteness_ms: u16::MAX,
            uplink_kbit: 0,
            spare_kbit: 0,
        }
    }
}

/// How the uplink has been used since boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Bytes sent, indexed by `Class as usize`.
    pub sent: [u64; Class::ALL.len()],
    /// Bytes of probes, alarms and receipts.
    pub upkeep: u64,
    /// Bytes carried for pairs that cannot talk.
    pub forwarded: u64,
    /// Messages given up for want of room, time or a route.
    pub dropped: u64,
    /// Zero while unknown.
    pub uplink_kbit: u32,
    /// How long a packet is thought to wait in the home router.
    pub queue_delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Transmit {
        to: Contact,
        packet: Packet,
    },
    /// Drop the connection to this peer, so that the next packet dials afresh.
    Disconnect(PeerId),
    Message {
        from: Contact,
        head: Bytes,
        body: Blob,
    },
    Health {
        peer: PeerId,
        health: Health,
        /// We found this out by ourselves, rather than by checking somebody's alarm.
        firsthand: bool,
    },
    Condition {
        peer: PeerId,
        condition: Condition,
    },
    /// The peer has booted again since we last heard from it.
    Restarted(PeerId),
    /// A peer, perhaps this one, has another address or another go-between.
    Moved(Contact),
    /// This hidden peer does not answer through its go-between. Somebody may know of a newer one.
    Seek(PeerId),
}

/// The choices that `journal/` compares. The default is what was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// The mean time from one ping between two partners to the next.
    pub quiet: Duration,
    /// Whether to tell others of a suspect. If not, each partner must find out alone.
    pub alarms: bool,
    /// Whether anything waits for the uplink. If not, all leaves as fast as the transport would take it.
    pub pacing: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        // With 28 partners out of phase, somebody probes a peer every tenth of a second, for ten packets a second.
        Self { quiet: Duration::from_secs(3), alarms: true, pacing: true }
    }
}
