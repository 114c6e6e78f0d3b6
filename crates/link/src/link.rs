//! What we know of one other peer.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{Contact, PeerId, Reach, Time, Visitor};

use crate::forwarders::ForwarderSearch;
use crate::frame::Card;
use crate::inquiry::Inquiry;
use crate::paths::Retry;
use crate::timing::Timing;
use crate::transport::{self, Path};
use crate::{Class, Health};

pub enum Watch {
    Calm,
    Asking(Box<Inquiry>),
    /// The inquiry failed.
    Lost,
}

pub struct Link {
    /// The address is the one that we dial: where it was last heard from, if it ever was.
    pub contact: Contact,
    /// Another address that somebody gave for it. It is tried when the first one fails.
    pub rumour: Option<SocketAddr>,
    /// It is a partner while this is above zero.
    pub holds: u32,
    /// The link began with its call, and not with ours, or it has been expelled since.
    pub is_caller: bool,
    /// The layers above say that it belongs to the world.
    pub is_admitted: bool,
    /// Known once a visitor's peer has been heard.
    pub visitor: Option<Box<Visitor>>,
    /// It is reached through a hole that was punched in our symmetric router.
    pub is_punched: bool,
    pub card: Option<Card>,
    pub card_at: Time,
    /// How much farther or nearer it is than its card says, if that is plain.
    pub misstated_ms: i16,
    pub twins: crate::twins::Twins,

    pub watch: Watch,
    /// As last reported.
    pub health: Health,
    pub heard_at: Option<Time>,
    /// When it dialled us as a stranger.
    pub called_at: Option<Time>,
    /// When the layers above last sent to it or asked after it.
    pub used_at: Option<Time>,
    /// When it is our turn to ping, if it is a partner.
    pub turn_at: Time,
    /// That turn is our own, and not one that we would take over from a silent partner. So it may be taken a little early.
    pub may_ping_early: bool,
    /// Pings that have had no pong, and when the last one left.
    pub unanswered: u8,
    pub pinged_at: Time,
    /// It lost a ping without being dead, so until this time one miss means nothing.
    pub lossy_until: Time,
    /// It has answered somebody late, so until this time its silence may be a queue.
    pub late_until: Time,

    pub forwarder: Option<PeerId>,
    /// When the path was last chosen or proved.
    pub path_at: Time,
    /// Present while the direct path is given up.
    pub retry: Option<Retry>,
    pub search: Option<Box<ForwarderSearch>>,
    pub timing: Timing,
    /// That of the direct path, while a forwarder stands in. Measured anew behind the queue that lost the pings, it would hide that.
    pub direct_timing: Option<Box<Timing>>,
    /// When its bandwidth probe began to arrive, and how many packets of padding have.
    pub probed: Option<(Time, u8)>,
}

impl Link {
    /// The time that it has lately lost, if that is enough to call it starved.
    pub fn starvation(&self) -> Duration {
        let lost = self.card.map(|card| Duration::from_millis(card.lost_ms.into()));
        lost.filter(|&lost| lost > crate::lateness::STARVED).unwrap_or_default()
    }

    pub fn new(now: Time, contact: Contact) -> Self {
        Self {
            contact,
            rumour: None,
            holds: 0,
            is_caller: false,
            is_admitted: false,
            visitor: None,
            is_punched: false,
            card: None,
            card_at: now,
            misstated_ms: 0,
            twins: Default::default(),
            watch: Watch::Calm,
            health: Health::Up,
            heard_at: None,
            called_at: None,
            used_at: None,
            turn_at: now,
            may_ping_early: false,
            unanswered: 0,
            pinged_at: now,
            lossy_until: now,
            late_until: now,
            forwarder: None,
            path_at: Time::default(),
            retry: None,
            search: None,
            timing: Timing::default(),
            direct_timing: None,
            probed: None,
        }
    }

    pub fn id(&self) -> PeerId {
        self.contact.id
    }

    pub fn is_partner(&self) -> bool {
        self.holds > 0
    }

    pub fn is_known(&self) -> bool {
        self.is_partner() || self.is_admitted
    }

    pub fn is_calm(&self) -> bool {
        matches!(self.watch, Watch::Calm)
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.watch, Watch::Lost)
    }

    pub fn is_direct(&self) -> bool {
        self.forwarder.is_none()
    }

    pub fn path(&self) -> Path {
        self.forwarder.map_or(Path::Direct(self.contact.addr), Path::Via)
    }

    /// Whether we ourselves chose to send to this address: it is the path, or is being tried in order to be rid of a forwarder.
    pub fn expects(&self, addr: SocketAddr) -> bool {
        addr == self.contact.addr || !self.is_direct() && self.addrs().any(|tried| tried == addr)
    }

    /// Each address at which it may be.
    pub fn addrs(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        self.contact.addrs().chain(self.rumour.filter(|&rumour| self.is_news(rumour)))
    }

    fn is_news(&self, addr: SocketAddr) -> bool {
        self.contact.addrs().all(|known| known != addr)
    }

    /// A crowd's pings must not hold up its commits.
    pub fn ping_class(&self) -> Class {
        if self.is_partner() { Class::Vote } else { Class::Event }
    }

    /// Whether it has said that it should not be given others' traffic.
    pub fn is_strained(&self) -> bool {
        self.card.is_some_and(|card| card.vitals.is_strained() || card.vitals.condition.is_leaving())
    }

    /// Whether a probe has gone unanswered since it was last heard.
    pub fn is_doubted(&self) -> bool {
        match &self.watch {
            Watch::Calm => false,
            Watch::Asking(inquiry) => inquiry.has_missed(),
            Watch::Lost => true,
        }
    }

    /// Whether the transport may have to dial before a packet can go to it.
    pub fn is_cold(&self, now: Time) -> bool {
        self.is_silent_for(now, transport::IDLE) || self.is_lost()
    }

    /// Whether a packet can go to it at once, and directly.
    pub fn is_at_hand(&self, now: Time) -> bool {
        self.is_direct() && !self.is_doubted() && !self.is_cold(now)
    }

    pub fn reach(&self) -> Reach {
        self.card.map_or(Reach::Unknown, |card| card.vitals.reach)
    }

    /// Our card, as it is to see it. Whoever lets in a peer behind a symmetric router takes itself for open, which a hole does not show.
    pub fn shown(&self, mut own: Card) -> Card {
        if self.is_punched && own.vitals.reach == Reach::Symmetric {
            own.vitals.reach = Reach::Cone;
        }
        own
    }

    pub fn is_hidden(&self) -> bool {
        self.contact.via.is_some() || self.reach().is_hidden()
    }

    pub fn is_silent_for(&self, now: Time, span: Duration) -> bool {
        self.heard_at.is_none_or(|heard| now - heard >= span)
    }

    pub fn note_rumour(&mut self, addr: SocketAddr) {
        if self.is_news(addr) {
            self.rumour = Some(addr);
        }
    }
}
