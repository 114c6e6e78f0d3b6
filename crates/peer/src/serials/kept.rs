//! The serials that this peer keeps of others' folders.

use serde::{Deserialize, Serialize};
use wire::{Bytes, Contact, PeerId, decode, encode};

use crate::disk::{Disk, Record};
use crate::message::{Message, Serial, SerialTalk};
use crate::net::Net;

/// Only the voters of the smallest worlds tell theirs. Beyond these, the one that was told longest ago goes.
const MOST: usize = 48;
pub(crate) const MOST_OF_ONE_KEY: usize = 4;

#[derive(Default)]
pub(crate) struct KeptSerials {
    /// The latest told comes last.
    all: Vec<Kept>,
    /// Whether the disk has yet to be asked to write some.
    has_news: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Kept {
    peer: PeerId,
    serial: Serial,
    /// To the run of that peer that we last heard.
    #[serde(skip)]
    is_shown: bool,
}

impl KeptSerials {
    pub fn load(record: Option<&Bytes>) -> Self {
        let mut all: Vec<Kept> = record.and_then(|it| decode(it).ok()).unwrap_or_default();
        all.truncate(MOST);
        Self { all, has_news: false }
    }

    pub fn of(&self, peer: PeerId) -> Vec<Serial> {
        self.all.iter().filter(|it| it.peer == peer).map(|it| it.serial).collect()
    }

    pub fn on_told(&mut self, net: &mut Net, disk: &mut Disk, from: Contact, told: Serial) {
        if let Some(at) = self.all.iter().position(|it| it.peer == from.id && it.serial.folder == told.folder) {
            let kept = self.all[at].serial;
            if kept.run == told.run && kept.number >= told.number {
                return;
            }
            if kept.run != told.run && kept.number > told.began_at {
                // The teller has gone back, and must not talk us out of the evidence.
                return self.show(net, from);
            }
            self.all.remove(at);
        } else if let Some(at) = self.least_of_a_full_key(from.id).or((self.all.len() == MOST).then_some(0)) {
            self.all.remove(at);
        }
        self.all.push(Kept { peer: from.id, serial: told, is_shown: true });
        disk.put_casually(Record::Serials, encode(&self.all));
        self.has_news = true;
    }

    fn least_of_a_full_key(&self, peer: PeerId) -> Option<usize> {
        let places = Vec::from_iter((0..self.all.len()).filter(|&at| self.all[at].peer == peer));
        places.iter().copied().min_by_key(|&at| self.all[at].serial.number).filter(|_| places.len() >= MOST_OF_ONE_KEY)
    }

    /// Once in a round of chores, so that no action costs a sync.
    pub fn save(&mut self, disk: &mut Disk) {
        if std::mem::take(&mut self.has_news) {
            disk.hurry();
        }
    }

    pub fn on_heard(&mut self, net: &mut Net, from: Contact) {
        if self.all.iter().any(|it| !it.is_shown && it.peer == from.id) {
            self.show(net, from);
        }
    }

    /// The peer has started again, or has been out of reach and may have.
    pub fn on_back(&mut self, net: &mut Net, peer: PeerId) {
        if let Some(contact) = net.links.contact(peer).filter(|_| self.all.iter().any(|it| it.peer == peer)) {
            self.show(net, contact);
        }
    }

    fn show(&mut self, net: &mut Net, to: Contact) {
        net.send(&to, Message::Serial(SerialTalk::Show(self.of(to.id))));
        for kept in self.all.iter_mut().filter(|it| it.peer == to.id) {
            kept.is_shown = true;
        }
    }
}
