//! Taking back a seat whose replica is lost, in a group that cannot go on without it.
//!
//! A larger group replaces such a member. One of two voters cannot be replaced, nor can the only one, however much the
//! others hold. So any member gives the seat's peer its log, and the replica that is made of it is [`Doubt::Outdated`]:
//! the oldest of old disks. It then counts for nothing until the [restart rule](crate::restart) has confirmed it.
//!
//! A founder that has never had its replica gets one in the same way, if the group cannot elect without it.

use std::time::Duration;

use wire::{MemberId, PeerId, Planted, Rng, Time};

use crate::history::Relation;
use crate::message::Body;
use crate::{Configuration, Doubt, Group, LogSnapshot, Message, Signer};

/// A parent that runs has woken a cell's founders well within this time.
const WAKING: Duration = Duration::from_secs(5);

impl Configuration {
    /// Whether the others are no majority without this member.
    pub fn depends_on(&self, member: MemberId) -> bool {
        self.voters().count() <= 2 && self.get(member).is_some_and(|it| it.voter)
    }
}

impl Message {
    /// What a peer that has no replica for the addressee may add to its [`bounce`](Self::bounce).
    pub fn reclaim(&self) -> Option<Self> {
        self.bounce(false).map(|vacant| Self { body: Body::Reclaim, ..vacant })
    }

    /// Whether its sender asks to be confirmed, and is in doubt, as one is that has taken its seat back.
    pub fn is_of_a_doubted_disk(&self) -> bool {
        matches!(self.body, Body::Confirm { disk: crate::restart::DiskClaim::Doubted })
    }

    /// The snapshot in the answer to that, if the seat is `peer`'s and is one that may be taken back.
    pub fn reclaimed_by(&self, peer: PeerId) -> Option<&LogSnapshot> {
        let Body::Fetched(snapshot) = &self.body else { return None };
        let is_ours = snapshot.config.on_peer(peer).is_some_and(|member| member.id == self.to);
        (is_ours && snapshot.config.depends_on(self.to)).then_some(snapshot)
    }
}

impl Group {
    /// Fills a seat that may have been filled before.
    pub fn reclaim(
        now: Time,
        me: MemberId,
        snapshot: LogSnapshot,
        signer: Signer,
        rng: Rng,
        planted: Planted,
    ) -> Option<Self> {
        let mut group = Self::fill(now, me, snapshot, false, signer, rng, planted)?;
        group.doubt_disk(Doubt::Outdated);
        Some(group)
    }

    /// Whether `message` may show that this member's peer has had a later seat: it is for another member, of a later
    /// configuration in the same history.
    pub fn may_be_followed_by(&self, message: &Message) -> bool {
        message.is_sound()
            && message.to != self.me
            && message.config > self.config().index
            && message.snapshot().is_none_or(|snapshot| snapshot.config.index > self.applied())
            && self.relation_to(message) != Relation::Forked
    }

    /// A voter only keeps its seat. The parent that should wake it may be frozen, and there is no coordinator to send a snapshot.
    pub(crate) fn on_unwoken_founder(&mut self, now: Time, member: MemberId) {
        let is_voter = self.config().get(member).is_some_and(|it| it.voter);
        if is_voter && self.adrift_since().is_some_and(|since| now - since >= WAKING) {
            self.tell(member, Body::Fetched(Box::new(self.snapshot())));
        }
    }

    pub(crate) fn on_reclaim(&mut self, member: MemberId) {
        if self.config().depends_on(member) {
            self.tell(member, Body::Fetched(Box::new(self.snapshot())));
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{Bytes, Contact, Epoch, Identity, Index};

    use super::*;
    use crate::log::Tip;
    use crate::{ChunkList, Entry, Payload};

    #[test]
    fn an_append_that_no_member_could_send_shows_no_later_seat() {
        let (me, peer) = (MemberId(1), Identity::from_secret([1; 32]).id());
        let config = Configuration::of_voters(&[(me, Contact::new(peer, ([127, 0, 0, 1], 1).into()))]);
        let snapshot = LogSnapshot::first(config, Bytes::new(), ChunkList::default());
        let signer = Signer::new(Identity::from_secret([1; 32]).into(), wire::Hash([0; 32]), wire::CellId(0));
        let group = Group::fill(Time(0), me, snapshot, true, signer, Rng::with_seed(1), Planted::default()).unwrap();
        let entries = vec![Entry { epoch: Epoch(1), payload: Payload::Data(Bytes::new()) }];
        let after = Tip { epoch: Epoch(1), index: Index(u64::MAX - 1) };
        let append = Body::Append { after, entries, committed: Index(1) };
        assert!(
            !group.may_be_followed_by(&Message { config: Index(2), ..group.envelope(MemberId(2), Epoch(1), append) })
        );
    }
}
