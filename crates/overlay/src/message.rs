//! What overlays say to each other.

use serde::{Deserialize, Serialize};
use wire::{CellId, Contact, encode};

use crate::Key;

/// A little over [`CLOSEST`](crate::CLOSEST), since some will be dead. So many IPv4 contacts fill a datagram.
pub const MAX_CONTACTS: usize = 22;

/// Pairs an answer with its query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce(pub(crate) u32);

/// Any message may be lost, repeated or late.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message<V> {
    /// Whom do you know near `key`, and do you host `cell`? One who `takes_directions` needs neither, if you know the way there.
    Query { nonce: Nonce, key: Key, cell: Option<CellId>, takes_directions: bool },
    /// The closest first.
    Answer { nonce: Nonce, contacts: Vec<Contact>, value: Option<V> },
    /// Who else has been here? The answer is a sample of the address book, in no order.
    Addresses { nonce: Nonce },
}

impl<V> Message<V> {
    /// A query that belongs to no lookup.
    pub fn query(key: Key, cell: CellId) -> Self {
        Self::Query { nonce: Nonce(0), key, cell: Some(cell), takes_directions: false }
    }

    /// The cell that a query asks about.
    pub fn cell(&self) -> Option<CellId> {
        if let Self::Query { cell, .. } = self { *cell } else { None }
    }
}

impl<V: Serialize> Message<V> {
    /// No message encodes to more, unless its value alone does. It leaves room in a datagram for an envelope.
    /// Rendezvous peers and second addresses come on top: another datagram costs less than knowing only half of a neighbourhood.
    pub const MAX_LEN: usize = 900;

    /// An answer with as many of `contacts` as fit.
    pub(crate) fn answer(nonce: Nonce, mut contacts: Vec<Contact>, value: Option<V>) -> Self {
        const HEADER: usize = 8;
        let value_len = value.as_ref().map_or(0, |value| encode(value).len());
        let mut len = HEADER + value_len;
        contacts.retain(|contact| {
            len += if contact.addr.is_ipv4() { 41 } else { 53 };
            len <= Self::MAX_LEN
        });
        Self::Answer { nonce, contacts, value }
    }
}
