//! The world's table of providers. An invite has only its hash, so a newcomer asks its contacts for it. Until it has the
//! table, and in a world without one, it goes by address blocks.

use std::time::Duration;

use wire::{Bytes, Contact, Hash, ProviderTable, Time, decode, encode};

use super::Net;
use crate::message::Message;

/// The largest table takes about this long on a slow line.
const ASK_AGAIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Providers {
    pub table: ProviderTable,
    /// When to ask for the world's table, while this is not it.
    ask_at: Option<Time>,
}

impl Providers {
    pub fn load(wanted: Option<Hash>, record: Option<&Bytes>) -> Self {
        match record.and_then(|record| read(wanted, record)) {
            Some(table) => Self { table, ask_at: None },
            None => Self { table: ProviderTable::default(), ask_at: wanted.map(|_| Time(0)) },
        }
    }
}

fn read(wanted: Option<Hash>, encoded: &Bytes) -> Option<ProviderTable> {
    (Hash::of(encoded) == wanted?).then(|| decode(encoded).ok())?
}

impl Net {
    /// Once in each round of chores.
    pub fn ask_for_providers(&mut self) {
        if self.providers.ask_at.is_some_and(|time| time <= self.now) && !self.overlay.is_empty() {
            let asked = self.overlay.contacts()[self.rng.usize(..self.overlay.len())];
            self.send(&asked, Message::Providers(None));
            self.providers.ask_at = Some(self.now + ASK_AGAIN);
        }
    }

    pub fn serve_providers(&mut self, to: Contact) {
        if self.providers.ask_at.is_none() && self.links.wait(self.now, link::Class::Repair) < ASK_AGAIN / 2 {
            self.send(&to, Message::Providers(Some(encode(&self.providers.table))));
        }
    }

    /// Uses an encoded table if it is the world's and is still wanted, and says whether it was.
    pub fn take_providers(&mut self, encoded: &Bytes) -> bool {
        let Some(table) = self.providers.ask_at.and_then(|_| read(self.world.providers, encoded)) else {
            return false;
        };
        self.providers = Providers { table, ask_at: None };
        true
    }
}
