//! A voter tells a small cell's watchers what it tells the coordinator: that its disk has an entry. And it tells a
//! traveller's source that it is there to take the next (`coordinator/reservations.rs`).

use group::Role;
use link::Condition;
use wire::{ActionId, CellId, Contact, Index, PeerId, PlayerId};

use super::Replica;
use crate::coordinator::say_fit;
use crate::env::Env;
use crate::message::{FeedTalk, Message};
use crate::net::Net;

/// More than a coordinator names, and than it has entries with drafts under way.
const MAX_WATCHERS: usize = 16;
const MAX_OWED: usize = 8;

#[derive(Default)]
pub(super) struct Owed {
    watchers: Vec<Contact>,
    entries: Vec<Index>,
}

impl Replica {
    pub fn on_notify(&mut self, env: &mut Env, from: Contact, index: Index, watchers: Vec<Contact>) {
        if self.group.coordinator().is_some_and(|it| it.id == from.id)
            && watchers.len() <= MAX_WATCHERS
            && env.routes.tellers.may_add(&env.net, from.id, watchers.iter())
        {
            let owed = self.owed.get_or_insert_default();
            owed.entries.drain(..(owed.entries.len() + 1).saturating_sub(MAX_OWED));
            owed.entries.push(index);
            if !watchers.is_empty() {
                owed.watchers = watchers;
            }
        }
    }

    /// `asker` coordinates `source`. It is never dialled: that would be too slow, and on a player's word.
    pub fn on_approach(&self, env: &mut Env, player: PlayerId, (source, asker): (CellId, PeerId), id: ActionId) {
        let (net, group) = (&env.net, &self.group);
        let is_fit = group.role() == Role::Follower
            && !group.is_halted()
            && !group.is_suspended()
            && net.condition() == Condition::Well;
        let open = || net.links.contact(asker).filter(|_| net.links.is_warm(net.now, asker));
        let asker = if asker == net.me.id { Some(net.me) } else { open() };
        if let Some(asker) = asker.filter(|_| is_fit) {
            say_fit(env, group, self.cell, (source, asker), (player, id), None);
        }
    }

    /// Sends what goes beside a message of the group that is leaving now.
    pub(super) fn accompany(&mut self, net: &mut Net, to: &Contact, message: &group::Message) {
        if let Some(owed) = &mut self.owed
            && let Some(receipt) = message.receipt()
        {
            if owed.entries.extract_if(.., |index| *index <= receipt.index).count() > 0 && !net.is_backed_up() {
                let receipt = Message::Feed(self.cell, FeedTalk::Receipt(receipt));
                owed.watchers.iter().for_each(|watcher| net.send_if_easy(watcher, receipt.clone()));
            }
        } else if let Some(coordinator) = self.awake.as_mut().and_then(|it| it.coordinator.as_mut())
            && self.group.config().on_peer(to.id).is_some_and(|member| member.voter)
            && let Some(notice) = coordinator.notice_with(net, to.id, message)
        {
            net.send_if_easy(to, notice);
        }
    }
}
