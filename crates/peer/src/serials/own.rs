//! This folder's serial: raising it, telling it, and judging those that are shown back.

use std::collections::VecDeque;
use std::time::Duration;

use group::Standing;
use serde::{Deserialize, Serialize};
use wire::{Bytes, Contact, Hash, PairKey, PeerId, Set, Time, decode, encode};

use crate::disk::{Disk, Record};
use crate::message::{FolderId, Message, Serial, SerialTalk};
use crate::net::Net;

/// A crowd's events go by relays, and the coordinator has no room for a message to each player with each entry.
const CROWDS_GAP: Duration = Duration::from_secs(1);
const MOST_FORMER_IDS: usize = 8;
/// Who has been told one number. Beyond these, some are told twice.
const MOST_TOLD: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Folder {
    id: FolderId,
    /// At least the date in milliseconds, so that a restored folder which others have confirmed is past all that it has lost.
    number: u64,
    /// Each with the number at which this disk left it, the latest first.
    former: Vec<(FolderId, u64)>,
}

/// What a serial of this key shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    Nothing,
    /// A later state of this folder has run.
    Later,
    /// The same, as was known when the folder took a new id.
    KnownLater,
    OtherFolder,
}

pub(crate) struct OwnSerial {
    folder: Folder,
    run: [u8; 4],
    began_at: u64,
    /// Until the first poll has ended. A crash must not leave the number beyond evidence that was never heard.
    pub is_held: bool,
    /// Numbers, each with the batch that it waits for, and whether that is the one after its own.
    unwritten: VecDeque<(u64, u64, bool)>,
    /// The latest that no damage to the last write can undo.
    written: Option<Serial>,
    told: Set<PeerId>,
    crowd_told_at: Option<Time>,
    key: Option<PairKey>,
    /// For this run's ids.
    seed: Hash,
}

impl OwnSerial {
    pub fn load(record: Option<&Bytes>, entropy: &[u8]) -> Self {
        let folder: Folder = record.and_then(|it| decode(it).ok()).unwrap_or_default();
        let mut own = Self {
            began_at: folder.number,
            folder,
            run: [0; 4],
            is_held: false,
            unwritten: VecDeque::new(),
            written: None,
            told: Set::default(),
            crowd_told_at: None,
            key: None,
            seed: Hash::of_both(b"serials", entropy),
        };
        own.run = own.draw();
        own
    }

    fn draw<const N: usize>(&mut self) -> [u8; N] {
        self.seed = Hash::of(&self.seed.0);
        let drawn = Hash::of_both(b"drawn", &self.seed.0);
        std::array::from_fn(|at| drawn.0[at])
    }

    /// For a folder that is known to be a copy. It opens nothing alone, so what it goes on to do says nothing against its original.
    pub fn take_a_new_id(&mut self, disk: &mut Disk) {
        self.folder.former.truncate(MOST_FORMER_IDS - 1);
        self.folder.former.insert(0, (self.folder.id, self.began_at));
        self.draw_id(disk);
    }

    pub fn draw_id(&mut self, disk: &mut Disk) {
        self.folder.id = FolderId(self.draw());
        self.unwritten.clear();
        self.written = None;
        disk.put_casually(Record::Folder, encode(&self.folder));
    }

    /// One of one or two voters has just written something. The number rises in the same batch if that `is_an_entry`.
    pub fn on_writing(&mut self, net: &Net, disk: &mut Disk, is_an_entry: bool) {
        let is_new_batch = self.unwritten.back().is_none_or(|&(_, batch, is_next)| is_next || batch < disk.next());
        if is_an_entry && !self.is_held {
            self.folder.number = self.folder.number.saturating_add(1).max(net.date().as_millis() as u64);
            disk.put_casually(Record::Folder, encode(&self.folder));
            if !is_new_batch {
                self.unwritten.pop_back();
            }
        } else if self.written.is_some() || !self.unwritten.is_empty() {
            return;
        }
        self.unwritten.push_back((self.folder.number, disk.next(), false));
    }

    /// Must come between the end of a write and the beginning of the next batch.
    pub fn on_written(&mut self, net: &Net, disk: &Disk) {
        let is_followed = |&mut (_, batch, is_next): &mut (u64, u64, bool)| is_next && batch <= disk.durable();
        let latest = std::iter::from_fn(|| self.unwritten.pop_front_if(is_followed)).last();
        for (_, batch, is_next) in self.unwritten.iter_mut().filter(|it| !it.2 && it.1 <= disk.durable()) {
            (*batch, *is_next) = (disk.next(), true);
        }
        if let Some((number, ..)) = latest {
            let mut serial =
                Serial { folder: self.folder.id, run: self.run, began_at: self.began_at, number, code: [0; 8] };
            serial.code = self.code(net, serial);
            self.written = Some(serial);
            self.told.clear();
        }
    }

    fn code(&mut self, net: &Net, Serial { folder, run, began_at, number, .. }: Serial) -> [u8; 8] {
        let agree = || net.identity.pair_key("serials", net.identity.id()).expect("a peer's own key keeps a secret");
        self.key.get_or_insert_with(agree).code(&encode(&(net.world.id(), folder, run, began_at, number)))
    }

    /// Whether the folder had a serial when this run began.
    pub fn had_begun(&self) -> bool {
        self.began_at > 0
    }

    pub fn has_any_to_tell(&self) -> bool {
        self.written.is_some()
    }

    pub fn takes_a_crowds_turn(&mut self, now: Time) -> bool {
        let is_due = self.crowd_told_at.is_none_or(|at| now - at >= CROWDS_GAP);
        if is_due {
            self.crowd_told_at = Some(now);
        }
        is_due
    }

    pub fn tell(&mut self, net: &mut Net, to: Contact) {
        if self.told.len() >= MOST_TOLD {
            self.told.clear();
        }
        if let Some(serial) = self.written
            && to.id != net.me.id
            && net.standing(to.id) != Standing::Down
            && self.told.insert(to.id)
        {
            net.send(&to, Message::Serial(SerialTalk::Tell(serial)));
        }
    }

    pub fn judge(&mut self, net: &Net, shown: Serial) -> Finding {
        if shown.run == self.run || shown.code != self.code(net, shown) {
            return Finding::Nothing;
        }
        let left_at = self.folder.former.iter().find(|(id, _)| *id == shown.folder).map(|&(_, number)| number);
        match left_at {
            None if shown.folder != self.folder.id => Finding::OtherFolder,
            None if shown.number > self.began_at => Finding::Later,
            Some(left_at) if shown.number > left_at => Finding::KnownLater,
            None | Some(_) => Finding::Nothing,
        }
    }
}
