//! Messages that speak for a cell, held until their senders are known to be its voters.
//!
//! All of them are repeated by whoever needs them, so one that is dropped here costs only time.

use std::time::Duration;

use wire::{CellId, Contact, PeerId, Time};

use crate::message::{CellRequest, Message, ThawTalk};

/// Long enough for the slowest way of coming to believe a sender.
const HELD_FOR: Duration = Duration::from_secs(6);
/// Each claim may cost a search, so this also bounds the work that one liar can cause.
const MAX_OF_ONE_SENDER: usize = 16;
const MAX_CLAIMS: usize = 256;
/// A longer message is not kept. Its sender is asked about all the same, and is believed when it repeats it.
const MAX_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Claims(Vec<Claim>);

struct Claim {
    cell: CellId,
    from: Contact,
    /// `None` if it was let through on credit, or was too long.
    message: Option<Box<Message>>,
    until: Time,
}

impl Claims {
    /// How many claims of this sender's are still unproven.
    pub fn of(&mut self, now: Time, sender: PeerId) -> usize {
        self.expire(now);
        self.0.iter().filter(|claim| claim.from.id == sender).count()
    }

    pub fn are_about(&self, cell: CellId) -> bool {
        self.0.iter().any(|claim| claim.cell == cell)
    }

    /// Returns whether there was room.
    pub fn hold(&mut self, now: Time, cell: CellId, from: Contact, message: Option<Message>) -> bool {
        let room = self.of(now, from.id) < MAX_OF_ONE_SENDER;
        if room {
            if self.0.len() == MAX_CLAIMS {
                self.0.remove(0);
            }
            let message = message.filter(|message| wire::encoded_len(message) <= MAX_BYTES).map(Box::new);
            self.0.push(Claim { cell, from, message, until: now + HELD_FOR });
        }
        room
    }

    /// Gives up the messages for `cell` whose senders are now `believed`, in the order in which they came.
    pub fn release(
        &mut self,
        cell: CellId,
        believed: impl Fn(PeerId, Option<&Message>) -> bool,
    ) -> impl Iterator<Item = (Contact, Box<Message>)> {
        let proven =
            self.0.extract_if(.., move |claim| claim.cell == cell && believed(claim.from.id, claim.message.as_deref()));
        proven.filter_map(|claim| Some((claim.from, claim.message?)))
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|claim| now < claim.until);
        self.0.shrink_to(2 * self.0.len());
    }
}

/// What a custodian may make of a message meanwhile, since a frozen cell's voter may be gone before anybody can name it.
pub(super) fn for_a_custodian(message: &Message) -> Option<Message> {
    let Message::Request(custodian, CellRequest::Thaw(ward, talk)) = message else { return None };
    let claim = match talk {
        ThawTalk::Begin(hint) => ThawTalk::Claim(hint.config, None),
        ThawTalk::Promise(promise) => ThawTalk::Claim(promise.manifest.rank.config, Some(promise.clone())),
        _ => return None,
    };
    Some(Message::Request(*custodian, CellRequest::Thaw(*ward, claim)))
}
