//! The core's part in finding a world whose addresses have all changed.
//!
//! Searching takes DNS, broadcasts or BitTorrent's DHT, so it is the shell's work. The shell reads an [`Outlook`], and
//! answers with [`Input::Discovered`](crate::Input::Discovered). What it finds is hearsay, and counts only once that
//! peer has answered.
//!
//! The core spreads host names: a peer that has one tells it to everybody whom it meets in the overlay, and they keep
//! it on disk and put it in their invites. Nobody is believed about another's name, but for an invite.

use std::net::SocketAddr;
use std::time::Duration;

use wire::{Contact, HostName, NamedPeer, PeerId, Time, encode};

use crate::disk::{Disk, Record};
use crate::message::Message;
use crate::net::Net;

/// Others' names that a peer keeps. Each costs a DNS query now and then while its peer is away.
const MAX_NAMES: usize = 8;
/// More than a routing table holds.
const MAX_TOLD: usize = 64;

/// What a shell needs in order to search.
#[derive(Clone, Debug)]
pub struct Outlook {
    /// This peer, then the others that a stranger could best call.
    pub contacts: Vec<Contact>,
    /// Whether no other peer answers.
    pub is_alone: bool,
    /// Whether this peer is to announce the world, and to look for other parts of it. One that is alone always is.
    pub is_announcer: bool,
    /// Whether a search may be its only way to meet a stranger: it is hidden and has no rendezvous peer. Or it can run no cell
    /// without others, and has nobody to tell it whether it is hidden.
    pub is_stranded: bool,
    /// Those who have a host name, and do not answer where they were.
    pub missing: Vec<NamedPeer>,
}

/// When a shell searches: soon after the peer starts, moves or is left alone, and then less and less often.
pub struct SearchSchedule {
    due: Time,
    gap: Duration,
    was_alone: bool,
    addr: Option<SocketAddr>,
}

impl SearchSchedule {
    /// How often the shell reads the [`Outlook`].
    pub const GLANCE: Duration = Duration::from_secs(1);
    /// How often a peer that is alone dials again those whom it has found. It is less than a router remembers a packet that
    /// went out, so when two hidden peers dial each other, one gets through.
    pub const REDIAL: Duration = Duration::from_secs(10);
    /// Time for a peer that has just started to get in by the addresses that it remembers, which most do.
    const HEAD_START: Duration = Duration::from_secs(1);
    /// A search is repeated after a gap that grows by half, from the first of these to the second.
    const FIRST_GAP: Duration = Duration::from_secs(2);
    const LONGEST_GAP: Duration = Duration::from_secs(60);
    /// A newcomer cannot call a stranded member, and waits until that has read of it.
    const LONGEST_IF_STRANDED: Duration = Duration::from_secs(15);

    pub fn new(now: Time) -> Self {
        Self { due: now + Self::HEAD_START, gap: Self::FIRST_GAP, was_alone: true, addr: None }
    }

    pub fn is_due(&mut self, now: Time, outlook: &Outlook) -> bool {
        let addr = outlook.contacts[0].addr;
        let has_moved = self.addr.replace(addr).is_some_and(|before| before != addr);
        let is_deserted = !std::mem::replace(&mut self.was_alone, outlook.is_alone) && outlook.is_alone;
        if has_moved || is_deserted {
            (self.due, self.gap) = (self.due.min(now + Self::FIRST_GAP), Self::FIRST_GAP);
        }
        if outlook.is_stranded {
            self.gap = self.gap.min(Self::LONGEST_IF_STRANDED);
            self.due = self.due.min(now + self.gap);
        }
        now >= self.due
    }

    /// A search begins. `random` keeps apart two who start together, or each would write over the other's record every time.
    pub fn put_off(&mut self, now: Time, random: u8) {
        let jitter = self.gap * u32::from(random) / 1024;
        (self.due, self.gap) = (now + (self.gap - jitter), Self::LONGEST_GAP.min(self.gap * 3 / 2));
    }

    /// A search has ended, and an answer to it is expected.
    pub fn hurry(&mut self, now: Time) {
        self.due = self.due.min(now + Self::FIRST_GAP);
    }

    /// A search has ended that had to write the record again, since another peer had written over it. Of all who write together
    /// only one is kept, so they part as on a shared wire.
    pub fn collide(&mut self, now: Time, random: u8) {
        self.gap = self.gap.max(Self::LONGEST_IF_STRANDED);
        self.due = now + self.gap * u32::from(random) / 256;
    }
}

/// What the shell has reported of its rounds with the DHT.
#[derive(Default)]
pub(crate) struct DhtUse {
    pub answers: Option<bool>,
    pub refuses: bool,
    pub sent: u64,
    pub routers: protocol::SymmetricRouters,
}

/// Tries a contact that the shell has found.
pub(crate) fn dial(net: &mut Net, contact: Contact) {
    if net.overlay.introduce(net.now, contact) {
        tracing::debug!(?contact, "discovered");
        net.links.try_contact(net.now, &contact);
    }
}

pub(crate) struct HostNames {
    pub own: Option<HostName>,
    /// The last to be learned comes first.
    pub others: Vec<NamedPeer>,
    /// Who has been told our own lately.
    told: Vec<PeerId>,
}

impl HostNames {
    pub fn new(me: PeerId, known: impl Iterator<Item = NamedPeer>) -> Self {
        let mut others: Vec<NamedPeer> = Vec::new();
        for named in known {
            if named.id != me && others.len() < MAX_NAMES && others.iter().all(|other| other.id != named.id) {
                others.push(named);
            }
        }
        Self { own: None, others, told: Vec::new() }
    }

    /// Our own first.
    pub fn all(&self, me: PeerId) -> impl Iterator<Item = NamedPeer> {
        self.own.clone().map(|host| NamedPeer { id: me, host }).into_iter().chain(self.others.iter().cloned())
    }

    pub fn tell(&mut self, net: &mut Net, to: &Contact) {
        if let Some(own) = self.own.as_ref().filter(|_| self.told.len() < MAX_TOLD && !self.told.contains(&to.id)) {
            self.told.push(to.id);
            net.send(to, Message::HostName(own.clone()));
        }
    }

    /// A message may be lost with its connection, so everybody is told again now and then.
    pub fn forget_who_was_told(&mut self) {
        self.told.clear();
    }

    pub fn learn(&mut self, disk: &mut Disk, named: NamedPeer) {
        if named.host.is_valid() && !self.others.contains(&named) {
            self.others.retain(|other| other.id != named.id);
            self.others.truncate(MAX_NAMES - 1);
            self.others.insert(0, named);
            disk.put_casually(Record::HostNames, encode(&self.others));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_slow_down_until_the_peer_moves_or_is_left_alone() {
        let outlook = |port, is_alone| Outlook {
            contacts: vec![Contact::new(PeerId([1; 32]), ([127, 0, 0, 1], port).into())],
            is_alone,
            is_announcer: true,
            is_stranded: false,
            missing: Vec::new(),
        };
        let (mut now, mut rng) = (Time(0), wire::Rng::with_seed(1));
        let mut schedule = SearchSchedule::new(now);
        let mut searches_in = |seconds, outlook: &Outlook| {
            let mut count = 0;
            for _ in 0..seconds {
                if schedule.is_due(now, outlook) {
                    schedule.put_off(now, rng.u8(..));
                    count += 1;
                }
                now += SearchSchedule::GLANCE;
            }
            count
        };
        for change in [outlook(1, false), outlook(2, false), outlook(2, true)] {
            assert!(searches_in(9, &change) >= 3);
            assert!((60..90).contains(&searches_in(3600, &change)));
        }
        assert!((40..50).contains(&searches_in(600, &Outlook { is_stranded: true, ..outlook(2, true) })));
    }
}
