//! What a log takes on trust if it was stored before there were certificates.
//!
//! One that is behind cannot be shown what it missed until a majority has signed, and may be needed for that majority. So it
//! trusts as much as the release that stored it did, until each kind of certificate has reached it:
//!
//! | until its first certified | it takes a sender's word for |
//! | --- | --- |
//! | change or checkpoint | a later configuration, and the sender's own seat in that |
//! | checkpoint | the state of a snapshot whose entries do not reach back to its log |
//!
//! An acknowledgment must be signed all the same, or there would never be a first certificate.

use wire::{Contact, MemberId};

use crate::{Configuration, Group, Message};

/// Those who say that they have joined since, the latest first.
#[derive(Default)]
pub(crate) struct Newcomers(Vec<(MemberId, Contact)>);

impl Group {
    /// Whether an earlier release stored this log, and no majority has signed a checkpoint in its place yet.
    pub fn predates_certificates(&self) -> bool {
        self.chain.lacks_first_checkpoint()
    }

    /// Returns whether a sender who is in no believed configuration is to be heard.
    pub(super) fn trust_newcomer(&mut self, sender: Contact, message: &Message) -> bool {
        // To Raft, seat zero is nobody.
        let is_trusted = self.chain.is_yet_to_begin() && message.config > self.certified().index && message.from.0 != 0;
        if is_trusted {
            self.newcomers.0.truncate(Configuration::MAX - 1);
            self.newcomers.0.insert(0, (message.from, sender));
        }
        is_trusted
    }

    pub(crate) fn newcomer(&self, member: MemberId) -> Option<Contact> {
        self.newcomers.0.iter().find(|it| it.0 == member && self.chain.is_yet_to_begin()).map(|it| it.1)
    }
}
