//! A voter tells a small cell's watchers what it tells the coordinator: that its disk has an entry.

use wire::{Contact, Index};

use super::Replica;
use crate::env::Env;
use crate::message::{FeedTalk, Message};
use crate::net::Net;

/// More than a coordinator names, and than it has entries with drafts under way.
const MAX_WATCHERS: usize = 16;
const MAX_OWED: usize = 8;

impl Replica {
    pub fn on_notify(&mut self, env: &mut Env, from: Contact, index: Index, watchers: Vec<Contact>) {
        if self.group.coordinator().is_some_and(|it| it.id == from.id)
            && watchers.len() <= MAX_WATCHERS
            && env.routes.tellers.may_add(&env.net, from.id, watchers.iter())
        {
            self.owed.drain(..(self.owed.len() + 1).saturating_sub(MAX_OWED));
            self.owed.push((index, watchers));
        }
    }

    /// Sends what goes beside a message of the group that is leaving now.
    pub(super) fn accompany(&mut self, net: &mut Net, to: &Contact, message: &group::Message) {
        if let Some(receipt) = (!self.owed.is_empty()).then(|| message.receipt()).flatten() {
            let latest = self.owed.extract_if(.., |(index, _)| *index <= receipt.index).last();
            for watcher in latest.filter(|_| !net.is_backed_up()).iter().flat_map(|(_, watchers)| watchers) {
                net.send_if_easy(watcher, Message::Feed(self.cell, FeedTalk::Receipt(receipt)));
            }
            self.owed.shrink_to_fit();
        } else if let Some(notice) = self.coordinator().and_then(|it| it.notice_with(net.me, message))
            && self.group.config().on_peer(to.id).is_some_and(|member| member.voter)
        {
            net.send_if_easy(to, notice);
        }
    }
}
