//! A short spelling of a message, which leaves out what its receiver most likely knows.
//!
//! Seats and hashes are random, so they are most of an idle group's bytes and nothing compresses them. But both ends have them.
//! A [`Brief`] names each seat by its place in the configuration, and the anchor by its index. The receiver puts the rest back
//! from its own replica, and a hash shows whether that gave the very message that was sent. If not, it needs the message whole.
//!
//! So no rule of the group ever sees a brief, and a sender can say nothing by one that it could not say in full.

use serde::{Deserialize, Serialize};
use wire::{Epoch, Hash, Index, PeerId, encode};

use crate::certificate::Evidence;
use crate::history::LogAnchor;
use crate::message::Body;
use crate::restart::PlacedIncarnation;
use crate::{Group, Message};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brief {
    epoch: Epoch,
    config: Index,
    incarnations: Vec<PlacedIncarnation>,
    anchor: BriefAnchor,
    evidence: Option<Box<Evidence>>,
    is_unhurried: bool,
    body: Body,
    check: [u8; 6],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum BriefAnchor {
    Committed(Index),
    Whole(LogAnchor),
}

fn check_of(message: &Message) -> [u8; 6] {
    let [a, b, c, d, e, f, ..] = Hash::of(&encode(message)).0;
    [a, b, c, d, e, f]
}

impl Group {
    /// `None` if the receiver is unlikely to have what would be left out.
    pub fn abbreviate(&self, message: &Message) -> Option<Brief> {
        if message.snapshot().is_some() || self.config().get(message.to).is_none() {
            return None;
        }
        Some(Brief {
            epoch: message.epoch,
            config: message.config,
            incarnations: message.incarnations.by_place(self.config())?,
            anchor: match message.anchor {
                LogAnchor::Committed(position) => BriefAnchor::Committed(position.index),
                anchor => BriefAnchor::Whole(anchor),
            },
            evidence: message.evidence.clone(),
            is_unhurried: message.is_unhurried,
            body: message.body.clone(),
            check: check_of(message),
        })
    }

    /// The message that `sender` has abbreviated, unless this replica differs from the sender's in what was left out.
    pub fn expand(&self, sender: PeerId, brief: Brief) -> Option<Message> {
        let Brief { epoch, config, incarnations, anchor, evidence, is_unhurried, body, check } = brief;
        let message = Message {
            from: self.config().on_peer(sender)?.id,
            to: self.me,
            epoch,
            config,
            incarnations: PlacedIncarnation::seat_all(&incarnations, self.config())?,
            anchor: match anchor {
                BriefAnchor::Committed(index) => LogAnchor::Committed(self.node.store().position_at(index)?),
                BriefAnchor::Whole(anchor) => anchor,
            },
            evidence,
            is_unhurried,
            body,
        };
        (check_of(&message) == check).then_some(message)
    }
}

#[cfg(test)]
mod tests {
    use wire::{Bytes, CellId, Contact, Identity, MemberId, Planted, Rng, Time, encoded_len};

    use super::*;
    use crate::{ChunkList, Configuration, LogSnapshot, Signer};

    fn identity(key: u8) -> Identity {
        Identity::from_secret([key; 32])
    }

    /// The rebooted member on the peer with `key`, among three whose seats begin at `first_seat`.
    fn member(key: u8, first_seat: u64) -> Group {
        let seat = |key: u8| MemberId(first_seat + u64::from(key));
        let voters = [0, 1, 2].map(|key| (seat(key), Contact::new(identity(key).id(), ([127, 0, 0, key], 1).into())));
        let log = LogSnapshot::first(Configuration::of_voters(&voters), Bytes::new(), ChunkList::default());
        let signer = Signer::new(identity(key).into(), Hash([0; 32]), CellId(0));
        Group::fill(Time(0), seat(key), log, false, signer, Rng::with_seed(1), Planted::default()).unwrap()
    }

    #[test]
    fn a_brief_gives_the_very_message_or_nothing() {
        const SEATS: u64 = 1 << 60;
        let sender = member(0, SEATS);
        let message = sender.envelope(MemberId(SEATS + 1), sender.epoch(), sender.vouch());
        let brief = sender.abbreviate(&message).unwrap();
        assert!(encoded_len(&brief) < encoded_len(&message) / 2);
        let read = |receiver: Group, from| receiver.expand(identity(from).id(), brief.clone());
        assert_eq!(read(member(1, SEATS), 0), Some(message.clone()));
        assert_eq!(read(member(1, SEATS), 2), None, "another sender");
        assert_eq!(read(member(2, SEATS), 0), None, "another receiver");
        assert_eq!(read(member(1, SEATS + 9), 0), None, "other seats");
        let forked = sender.abbreviate(&Message { anchor: LogAnchor::forged(), ..message }).unwrap();
        assert_eq!(member(1, SEATS).expand(identity(0).id(), forked), None, "another history");
    }
}
