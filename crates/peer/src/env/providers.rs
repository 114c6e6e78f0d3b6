//! The world's table of providers. An invite has only its hash, so a newcomer asks its contacts for it. Until it has the
//! table, and in a world without one, it goes by address blocks.

use std::time::Duration;

use wire::{Bytes, Contact, Hash, ProviderTable, Time, decode, encode};

use super::{Env, Record};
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

impl Env {
    /// Once in each round of chores.
    pub fn ask_for_providers(&mut self) {
        let net = &mut self.net;
        if net.providers.ask_at.is_some_and(|time| time <= net.now) && !net.overlay.is_empty() {
            let asked = net.overlay.contacts()[net.rng.usize(..net.overlay.len())];
            net.send(&asked, Message::Providers(None));
            net.providers.ask_at = Some(net.now + ASK_AGAIN);
        }
    }

    pub fn serve_providers(&mut self, to: Contact) {
        let net = &mut self.net;
        if net.providers.ask_at.is_none() && net.links.wait(net.now, link::Class::Repair) < ASK_AGAIN / 2 {
            net.send(&to, Message::Providers(Some(encode(&net.providers.table))));
        }
    }

    /// Keeps an encoded table, if it is the world's and is still wanted.
    pub fn take_providers(&mut self, encoded: Bytes) {
        let Some(table) = self.net.providers.ask_at.and_then(|_| read(self.net.world.providers, &encoded)) else {
            return;
        };
        self.net.providers = Providers { table, ask_at: None };
        self.disk.put_casually(Record::Providers, encoded);
        self.disk.hurry();
    }
}
