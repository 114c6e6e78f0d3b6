//! A voter tells the watchers who get drafts what it tells the coordinator: that its disk has an entry. And it tells a
//! traveller's source that it is there to take the next (`coordinator/reservations.rs`).

use std::time::Duration;

use group::{Receipt, Role};
use link::Condition;
use wire::{ActionId, CellId, Contact, Epoch, Index, PeerId, PlayerId};

use super::Replica;
use crate::coordinator::say_fit;
use crate::env::Env;
use crate::message::{FeedTalk, KeyShare, Message};
use crate::net::Net;
use crate::sizes::CROWD;

/// More than a coordinator names, and than it has entries with drafts under way.
const MAX_WATCHERS: usize = 2 * CROWD;
const MAX_OWED: usize = 8;
/// A receipt on the wire, and the share of a peer's uplink that those of all its cells may take, in percent.
const RECEIPT_BYTES: usize = 110;
const RECEIPT_SHARE: u64 = 10;
const BURST: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Owed {
    watchers: Vec<Contact>,
    entries: Vec<Notice>,
}

struct Notice {
    epoch: Epoch,
    index: Index,
    share: Option<KeyShare>,
    incarnations: Option<[u8; 8]>,
}

impl Notice {
    /// Receipts count together only if they name the same incarnations. A lying relay would not mind that, so the voters do.
    fn share_with(&self, receipt: &Receipt) -> Option<(Index, KeyShare)> {
        Some((self.index, self.share.filter(|_| self.incarnations == receipt.incarnations)?))
    }
}

impl Replica {
    pub fn on_notify(&mut self, env: &mut Env, from: Contact, talk: FeedTalk) {
        if self.group.coordinator().is_none_or(|it| it.id != from.id) {
            return;
        }
        let owed = self.owed.get_or_insert_default();
        match talk {
            FeedTalk::Watchers(watchers)
                if watchers.len() <= MAX_WATCHERS && env.routes.tellers.may_add(&env.net, from.id, watchers.iter()) =>
            {
                owed.watchers = watchers
            }
            FeedTalk::Notify(epoch, index, share, incarnations) => {
                owed.entries.drain(..(owed.entries.len() + 1).saturating_sub(MAX_OWED));
                owed.entries.push(Notice { epoch, index, share, incarnations });
            }
            _ => {}
        }
    }

    /// `asker` coordinates `source`. It is never dialled: that would be too slow, and on a player's word.
    pub fn on_approach(&self, env: &mut Env, player: PlayerId, (source, asker): (CellId, PeerId), id: ActionId) {
        let (net, group) = (&env.net, &self.group);
        let is_fit = group.role() == Role::Follower
            && !group.is_halted()
            && !group.is_suspended()
            && net.condition() == Condition::Well;
        if let Some(asker) = net.contact_at_hand(asker).filter(|_| is_fit) {
            say_fit(env, group, self.cell, (source, asker), (player, id), None);
        }
    }

    /// Sends what goes beside a message of the group that is leaving now.
    pub(super) fn accompany(&mut self, net: &mut Net, to: &Contact, message: &group::Message) {
        let said = self.last_said();
        if let Some(owed) = &mut self.owed
            && let Some(receipt) = message.receipt()
        {
            let due = Vec::from_iter(
                owed.entries.extract_if(.., |it| it.epoch == receipt.epoch && it.index <= receipt.index),
            );
            let has_room = net.receipts_sent_by - net.now <= BURST && !net.is_backed_up();
            if !due.is_empty() && has_room {
                let cost = net.time_to_send(RECEIPT_BYTES * owed.watchers.len(), RECEIPT_SHARE);
                net.receipts_sent_by = net.receipts_sent_by.max(net.now) + cost;
                let shares = due.iter().filter_map(|it| it.share_with(&receipt)).collect();
                let receipt = Message::Feed(self.cell, FeedTalk::Receipt(receipt, shares, said));
                owed.watchers.iter().for_each(|watcher| net.send_if_easy(watcher, receipt.clone()));
            }
        } else if let Some(coordinator) = self.awake.as_mut().and_then(|it| it.coordinator.as_mut())
            && let Some(place) = self.group.config().voters().position(|voter| voter.contact.id == to.id)
        {
            coordinator.notify_with(net, &self.group, (to, place as u8), message);
        }
    }
}

#[test]
fn a_voter_that_knows_of_other_restarts_than_the_coordinator_did_keeps_its_share_of_the_key() {
    let (epoch, index, known) = (Epoch(1), Index(5), [None, Some([1; 8]), Some([2; 8])]);
    for (theirs, ours) in known.into_iter().flat_map(|theirs| known.map(|ours| (theirs, ours))) {
        let notice = Notice { epoch, index, share: Some(KeyShare { place: 1, value: 7 }), incarnations: theirs };
        let receipt = wire::decode(&wire::encode(&(epoch, Index(1), index, ours))).unwrap();
        assert_eq!(notice.share_with(&receipt).is_some(), theirs == ours);
    }
}
