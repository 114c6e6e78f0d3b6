//! A voter tells a small cell's watchers what it tells the coordinator: that its disk has an entry.

use wire::{Contact, Index};

use super::Replica;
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
