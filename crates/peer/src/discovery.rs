//! The core's part in finding a world whose addresses have all changed.
//!
//! Searching takes DNS, broadcasts or BitTorrent's DHT, so it is the shell's work. The shell reads an [`Outlook`], and
//! answers with [`Input::Discovered`](crate::Input::Discovered). What it finds is hearsay, and counts only once that
//! peer has answered.
//!
//! The core spreads host names: a peer that has one tells it to everybody whom it meets in the overlay, and they keep
//! it on disk and put it in their invites. Nobody is believed about another's name, but for an invite.

use overlay::Key;
use wire::{CellId, Contact, HostName, NamedPeer, PeerId, encode};

use crate::Peer;
use crate::env::{Disk, Net, Record};
use crate::message::Message;

/// Others' names that a peer keeps. Each costs a DNS query now and then while its peer is away.
const MAX_NAMES: usize = 8;
/// More than a routing table holds.
const MAX_TOLD: usize = 64;
/// How many peers speak for a connected world, whatever its size. So its load on the DHT does not grow with it.
const ANNOUNCERS: usize = 3;

/// What a shell needs in order to search.
#[derive(Clone, Debug)]
pub struct Outlook {
    /// This peer, then the others that a stranger could best call.
    pub contacts: Vec<Contact>,
    /// Whether no other peer answers.
    pub is_alone: bool,
    /// Whether this peer is to announce the world, and to look for other parts of it. One that is alone always is.
    pub is_announcer: bool,
    /// Those who have a host name, and do not answer where they were.
    pub missing: Vec<NamedPeer>,
}

/// Tries a contact that the shell has found.
pub(crate) fn dial(net: &mut Net, contact: Contact) {
    if net.overlay.introduce(net.now, contact) {
        tracing::debug!(?contact, "discovered");
        net.links.try_contact(net.now, &contact);
    }
}

pub(crate) struct HostNames {
    own: Option<HostName>,
    /// The last to be learned comes first.
    others: Vec<NamedPeer>,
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

impl Peer {
    /// Has others remember this peer by a name as well as by its address.
    pub fn set_host_name(&mut self, host: Option<HostName>) {
        self.host_names.own = host;
    }

    pub fn outlook(&self) -> Outlook {
        let Net { overlay, world, .. } = &self.env.net;
        let is_alone = overlay.is_empty() || !overlay.is_joined();
        Outlook {
            contacts: self.invite().contacts,
            is_alone,
            // Any key will do on which all agree.
            is_announcer: is_alone || overlay.is_among_closest(Key::of_cell(world, CellId(0)), ANNOUNCERS),
            missing: self.host_names.others.iter().filter(|named| !overlay.is_in_touch(named.id)).cloned().collect(),
        }
    }
}
