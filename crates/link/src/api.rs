//! What the layers above say to the links, and hear from them.

use serde::{Deserialize, Serialize};
use wire::{Blob, Bytes, Contact, Lane, Packet, PeerId, Reach};

use crate::Location;

/// No message is longer, head and body together.
pub const MAX_MESSAGE: usize = 18 << 20;

/// About what it costs to dial a peer.
pub const HANDSHAKE_BYTES: usize = 2500;

/// For tests: sees each packet before it is encrypted, and says whether it may go. The others are [`Output::Diverted`].
pub type Filter = Box<dyn Fn(&Contact, &Packet) -> bool + Send + Sync>;

/// For such tests.
pub fn is_ping(packet: &Packet) -> bool {
    matches!(crate::frame::take(&mut packet.head.clone()), Some(crate::frame::Frame::Ping { .. }))
}

/// What a message is for, most urgent first.
///
/// The first four are *prompt*: they leave at once unless the uplink is overloaded. The others are *paced*: they take
/// only what the uplink can spare. Reliable messages of one class to one peer arrive in order, except that a prompt message
/// of over 128 KB goes as a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Elections, liveness, and what this peer's own player does.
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

    pub fn is_copy(self) -> bool {
        self >= Self::Rescue
    }

    /// The lane of its reliable messages.
    pub(crate) fn lane(self) -> Lane {
        if self.is_paced() { Lane::Bulk } else { Lane::Prompt }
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
    /// `rank` is one more than the highest among the partners who were leaving already. Of two leavers, both thus know which
    /// has quit later.
    Leaving { rank: u8 },
}

impl Condition {
    pub fn is_leaving(self) -> bool {
        self.goodbye_rank().is_some()
    }

    pub fn goodbye_rank(self) -> Option<u8> {
        if let Self::Leaving { rank } = self { Some(rank) } else { None }
    }
}

/// What a peer tells its partners, so that they can choose coordinators and relays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    pub condition: Condition,
    pub reach: Reach,
    /// Its mean round trip to its partners, without queueing, with forwarders at their real cost, and with a handicap if
    /// it is hidden or its disk is slow. `u16::MAX` while unknown.
    pub remoteness_ms: u16,
    /// What its own line has lately added to that: by a queue in the router or in the scheduler, or by loss.
    pub delay_ms: u16,
    /// The part of that delay which its own traffic causes, and which would follow that traffic to a peer like it.
    pub load_ms: u16,
    /// Zero while unknown.
    pub uplink_kbit: u32,
    /// The uplink less what the prompt classes use.
    pub spare_kbit: u32,
    /// How long its disk has lately taken to sync.
    pub sync_ms: u16,
    /// How many datagrams a second its processor has lately had time for. Zero if it has had time for all.
    pub datagram_limit: u16,
    pub stay: Stay,
    /// `None` until it has measured a round trip.
    pub location: Option<Location>,
    /// The version of the latest rules that its program has. Zero while unknown.
    pub rules: u16,
}

/// How long a peer expects to run. It is fixed for the run, so that all who compare two peers agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stay {
    Minutes(u16),
    AlwaysOn,
}

impl Vitals {
    pub(crate) const STRAINED_MS: u16 = 60;
    /// No burst of a crowd's makes so long a queue.
    const OVERRUN_MS: u16 = 240;
    /// Enough to follow a few busy cells, and to play.
    const STRAINED_KBIT: u32 = 400;

    /// What a well chosen forwarder adds to a round trip: its own last mile, twice.
    const FORWARDER_MS: u32 = 40;

    /// The round trip to expect between two peers, without queues, and through a forwarder if their routers need one.
    pub fn round_trip_ms(&self, other: &Self) -> Option<u32> {
        let is_forwarded = self.reach.is_hidden()
            && other.reach.is_hidden()
            && (self.reach == Reach::Symmetric || other.reach == Reach::Symmetric);
        Some(self.location?.round_trip_ms(other.location?) + Self::FORWARDER_MS * u32::from(is_forwarded))
    }

    /// What it sends that cannot wait.
    pub fn busy_kbit(&self) -> u32 {
        (self.uplink_kbit / 10 * 9).saturating_sub(self.spare_kbit)
    }

    pub fn is_slow(&self) -> bool {
        self.delay_ms >= Self::STRAINED_MS
    }

    /// The part of its delay that its own traffic does not cause.
    pub fn foreign_delay_ms(&self) -> u16 {
        self.delay_ms.saturating_sub(self.load_ms)
    }

    /// Whether it is slow for a cause that would not follow its duties to another peer.
    pub fn is_slowed_by_others(&self) -> bool {
        // An upload that has just begun passes for our own load, until a probe has got through.
        let is_unexplained = self.is_overrun() && self.spare_kbit > self.uplink_kbit / 3;
        self.foreign_delay_ms() >= Self::STRAINED_MS || is_unexplained
    }

    /// Its limit of datagrams a second, or else more than any cell asks for.
    pub fn datagrams_per_s(&self) -> u32 {
        if self.datagram_limit == 0 { u16::MAX } else { self.datagram_limit }.into()
    }

    pub fn is_overrun(&self) -> bool {
        self.delay_ms >= Self::OVERRUN_MS
    }

    /// Whether its line is in no state to carry others' traffic.
    pub fn is_strained(&self) -> bool {
        self.is_slow() || self.uplink_kbit > 0 && self.spare_kbit < Self::STRAINED_KBIT
    }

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
            delay_ms: 0,
            load_ms: 0,
            uplink_kbit: 0,
            spare_kbit: 0,
            sync_ms: 0,
            datagram_limit: 0,
            rules: 0,
            stay: Stay::Minutes(0),
            location: None,
        }
    }
}

/// How the line has been used since boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Bytes on the wire, indexed by `Class as usize`. A datagram counts towards the class whose turn it took.
    pub sent: [u64; Class::ALL.len()],
    /// The same for bandwidth probes.
    pub probing: u64,
    /// The part of all that which was for pairs that cannot talk.
    pub forwarded: u64,
    /// Messages given up for want of room, time or a path.
    pub dropped: u64,
    pub datagrams_sent: u64,
    pub datagrams_received: u64,
    /// These two count UDP payloads.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub dials: u64,
    /// Those of others that this peer has begun to answer.
    pub calls: u64,
    /// Those of both kinds that have opened a session.
    pub handshakes: u64,
    /// Those of either end that have done without.
    pub exchanges: u64,
    /// As of now.
    pub sessions: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Message {
        from: Contact,
        head: Bytes,
        body: Blob,
    },
    /// A message that its sender did write, but perhaps long ago, and from elsewhere. See [`Brief::Question`](crate::Brief::Question).
    Question {
        from: Contact,
        head: Bytes,
        asked: crate::Asked,
    },
    /// One who has spoken without a session has shown that it is there.
    Met(Contact),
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
    /// The peer had forgotten our session, so whatever we last sent it is lost, though we never saw it as down.
    Reset(PeerId),
    /// A peer, perhaps this one, has another address or another rendezvous peer.
    Moved(Contact),
    /// This hidden peer does not answer through its rendezvous peer. Somebody may know of a newer one.
    Seek(PeerId),
    /// This peer's own line has just become much worse. It may have duties to give up.
    Strained,
    /// A packet that the [`Filter`] has held back.
    Diverted {
        to: Contact,
        packet: Packet,
    },
}
