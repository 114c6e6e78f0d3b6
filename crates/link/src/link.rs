//! What we know of one other peer.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{Contact, PeerId, Reach, Time};

use crate::Health;
use crate::detour::{Retry, Route, Sealing};
use crate::frame::{Boot, Card};
use crate::inquiry::Inquiry;
use crate::reassembly::Arrivals;
use crate::rtt::Rtt;
use crate::seal::Seen;

/// The transport gives up a connection 13 to 21 s after it was last heard. After this long, allow for a handshake.
const COLD_AFTER: Duration = Duration::from_secs(14);

pub enum Watch {
    Calm,
    Asking(Box<Inquiry>),
    /// The inquiry failed.
    Lost,
}

pub struct Link {
    /// The address is the one that we dial: where it was last heard from, if it ever was.
    pub contact: Contact,
    /// Another address that somebody gave for it. It gets its turn when the first one fails.
    pub rumour: Option<SocketAddr>,
    /// It is a partner while this is above zero.
    pub holds: u32,
    pub boot: Option<Boot>,
    pub card: Option<Card>,

    pub watch: Watch,
    /// As last reported.
    pub health: Health,
    pub heard_at: Option<Time>,
    pub heard_directly_at: Option<Time>,
    /// When the layers above last sent to it or asked after it.
    pub used_at: Time,
    /// When it is our turn to ping, if it is a partner.
    pub turn_at: Time,
    /// When we ping out of turn, for something that we have yet to measure.
    pub refresh_at: Time,
    /// It lost a probe without being dead, so until this time one miss means nothing.
    pub lossy_until: Time,

    pub route: Route,
    /// When the route was last chosen or proved.
    pub route_at: Time,
    /// Present while the direct route is given up.
    pub retry: Option<Retry>,
    pub rtt: Rtt,
    /// A probe that was sent before this time may have waited for a handshake, or has been answered already.
    pub timed_from: Time,
    /// Its part in our remoteness, in microseconds.
    pub counted: Option<u32>,

    pub sealing: Option<Box<Sealing>>,
    pub seen: Seen,
    pub arrivals: Arrivals,
}

impl Link {
    pub fn new(now: Time, contact: Contact) -> Self {
        Self {
            contact,
            rumour: None,
            holds: 0,
            boot: None,
            card: None,
            watch: Watch::Calm,
            health: Health::Up,
            heard_at: None,
            heard_directly_at: None,
            used_at: now,
            turn_at: now,
            refresh_at: Time::NEVER,
            lossy_until: now,
            route: Route::Direct,
            route_at: Time::default(),
            retry: None,
            rtt: Rtt::default(),
            timed_from: now,
            counted: None,
            sealing: None,
            seen: Seen::default(),
            arrivals: Arrivals::default(),
        }
    }

    pub fn id(&self) -> PeerId {
        self.contact.id
    }

    pub fn is_partner(&self) -> bool {
        self.holds > 0
    }

    pub fn is_calm(&self) -> bool {
        matches!(self.watch, Watch::Calm)
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.watch, Watch::Lost)
    }

    pub fn is_direct(&self) -> bool {
        self.route == Route::Direct
    }

    /// Whether a probe has gone unanswered since it was last heard.
    pub fn is_doubted(&self) -> bool {
        match &self.watch {
            Watch::Calm => false,
            Watch::Asking(inquiry) => inquiry.has_missed(),
            Watch::Lost => true,
        }
    }

    /// Whether the transport may have to dial before a packet can go to it directly.
    pub fn is_cold(&self, now: Time) -> bool {
        self.heard_directly_at.is_none_or(|heard| now - heard > COLD_AFTER)
    }

    /// Whether a packet can go to it at once, and directly.
    pub fn is_at_hand(&self, now: Time) -> bool {
        self.is_direct() && !self.is_doubted() && !self.is_cold(now)
    }

    /// Whether it is likely to hear nothing from us until its go-between has spoken for us.
    pub fn needs_calling(&self, now: Time) -> bool {
        self.contact.via.is_some() && self.is_direct() && self.is_cold(now)
    }

    pub fn reach(&self) -> Reach {
        self.card.map_or(Reach::Unknown, |card| card.vitals.reach)
    }

    pub fn is_hidden(&self) -> bool {
        self.contact.via.is_some() || self.reach().is_hidden()
    }

    pub fn is_silent_for(&self, now: Time, span: Duration) -> bool {
        self.heard_at.is_none_or(|heard| now - heard >= span)
    }

    pub fn note_rumour(&mut self, addr: SocketAddr) {
        if addr != self.contact.addr {
            self.rumour = Some(addr);
        }
    }
}
