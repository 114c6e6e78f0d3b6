//! Sending an entry's events ahead of its commit, to watchers who count the voters' receipts themselves (`feed/drafts.rs`).
//!
//! The events come from a second state, to which each entry is applied as it is proposed. Nothing else looks at that state.

use std::collections::VecDeque;
use std::time::Duration;

use group::{Entry, Payload};
use wire::{Bytes, Contact, Index, PeerId, PlayerId, Time, encode};

use super::sessions::reply_in;
use super::{Coordinator, Desk};
use crate::cell::{Applied, Fact, State};
use crate::feed::{EventBatch, MAX_DRAFT_BYTES};
use crate::message::{Draft, Drafted, FeedTalk, Message, SessionReply};
use crate::net::Net;

/// Each voter sends each watcher a packet for each entry, and has to shake hands with each.
const MAX_WATCHERS: usize = 8;
/// So a voter sends a hundred receipts a second at most, which is 70 kbit/s, or fifty at once.
const A_RECEIPT: Duration = Duration::from_millis(10);
const BURST: Duration = Duration::from_millis(500);
/// A contact is longer than an entry, so the watchers are named only when they change, and this often in case that was lost.
const NAME_AGAIN: Duration = Duration::from_secs(4);
const TIME_TO_DIAL: Duration = Duration::from_secs(1);
/// In one entry. With the watchers, they must be no more than a voter takes.
const MAX_STRANGERS: usize = 4;

#[derive(Default)]
pub(super) struct Drafts {
    /// With every entry that has been proposed.
    ahead: Option<Box<State>>,
    /// Of entries that are not yet applied. A batch waits here until our own disk has its entry.
    open: VecDeque<(Index, Option<Bytes>)>,
    /// For the travellers whom those entries take in.
    replies: Vec<(Index, PlayerId, Box<SessionReply>)>,
    /// They get this entry's receipts only so that the voters have sessions with them afterwards.
    strangers: Vec<(Index, Contact)>,
    paid_at: Time,
    /// The watchers as they were last named, and until when each voter need not be told again.
    named: Vec<Contact>,
    told: Vec<(PeerId, Time)>,
    /// When they were last others than before.
    named_at: Time,
}

impl Drafts {
    /// Whether the events of this entry have been sent ahead, to watchers whom the voters have had time to dial.
    pub fn has_gone_ahead(&self, index: Index, now: Time) -> bool {
        self.open.contains(&(index, None)) && now - self.named_at >= TIME_TO_DIAL
    }
}

impl Coordinator {
    fn drafted_to(&self, me: Contact) -> impl Iterator<Item = Contact> {
        let is_small = self.audience.len() <= MAX_WATCHERS && !self.audience.has_relays();
        is_small
            .then(|| self.audience.candidates().map(|(it, _)| it).filter(move |it| it.id != me.id))
            .into_iter()
            .flatten()
    }

    /// Has the voters call `stranger` with the next entry. A handshake takes longer than the trip that a receipt saves.
    pub(super) fn introduce(&mut self, desk: &Desk, stranger: Contact) {
        let (net, drafts) = (&desk.env.net, &mut self.drafts);
        if self.audience.len() < MAX_WATCHERS
            && drafts.strangers.len() < MAX_STRANGERS
            && stranger.id != net.me.id
            && !net.is_backed_up()
        {
            drafts.strangers.push((desk.group.last_index().next(), stranger));
        }
    }

    /// `data` is about to be proposed.
    pub(super) fn draft(&mut self, desk: &Desk, data: &Bytes) -> Option<()> {
        let (env, ahead) = (&*desk.env, self.drafts.ahead.take());
        let (now, world, watchers) = (env.net.now, &env.net.world, self.drafted_to(env.net.me).count() as u32);
        let mut ahead = match ahead {
            _ if watchers == 0 => return None,
            Some(ahead) => ahead,
            None => {
                let (log, out) = (desk.group.snapshot(), &mut Applied::default());
                Box::new(State::replay(env.game, world, env.planted, &log.checkpoint, log.entries.iter(), out)?)
            }
        };
        let (before, mut applied) = (ahead.version, Applied::default());
        let entry = Entry { epoch: self.epoch, payload: Payload::Data(data.clone()) };
        ahead.apply(world, env.planted, &entry, &mut applied).ok()?;
        let ahead = self.drafts.ahead.insert(ahead);
        let (index, tick) = (desk.group.last_index().next(), ahead.game.tick());
        if !applied.events.is_empty() && self.drafts.paid_at - now <= BURST && !env.net.is_backed_up() {
            let batch = encode(&EventBatch::new(self.epoch, before, tick, applied.events));
            if batch.len() <= MAX_DRAFT_BYTES {
                self.drafts.paid_at = self.drafts.paid_at.max(now) + A_RECEIPT * watchers;
                self.drafts.open.push_back((index, Some(batch)));
                for fact in applied.facts {
                    if let Fact::Arrived(player) = fact
                        && let Some((_, session)) = ahead.session(player)
                    {
                        let reply = reply_in(desk, ahead, player, session, Index(0));
                        self.drafts.replies.push((index, player, Box::new(reply)));
                    }
                }
            }
        }
        Some(())
    }

    /// The group has turned down what was drafted last.
    pub(super) fn drop_drafts(&mut self) {
        self.drafts = Drafts::default();
    }

    pub(super) fn send_drafts(&mut self, desk: &mut Desk) {
        self.drafts.open.retain(|&(index, _)| index > desk.group.applied());
        self.drafts.replies.retain(|&(index, ..)| index > desk.group.applied());
        self.drafts.strangers.retain(|&(index, _)| index > desk.group.applied());
        let Some(own) = self.drafts.open.front().and_then(|_| desk.group.own_receipt()) else { return };
        let majority = desk.group.config().majority() as u8;
        let cell = self.cell;
        let draft =
            |index, content| Message::Feed(cell, FeedTalk::Draft(own.up_to(index), Draft { majority, content }));
        for (index, player, reply) in Vec::from_iter(self.drafts.replies.extract_if(.., |it| it.0 <= own.index)) {
            if let Some(traveller) = self.drafted_to(desk.env.net.me).find(|it| it.id == player) {
                desk.env.net.send_if_easy(&traveller, draft(index, Drafted::Reply(reply)));
            }
        }
        let written = self.drafts.open.iter_mut().take_while(|(index, _)| *index <= own.index);
        for (index, batch) in Vec::from_iter(written.filter_map(|(index, batch)| Some((*index, batch.take()?)))) {
            let draft = draft(index, Drafted::Batch(batch));
            self.drafted_to(desk.env.net.me).for_each(|watcher| desk.env.net.send_if_easy(&watcher, draft.clone()));
        }
    }

    /// What is to go to a voter with this message, if it has an entry whose draft waits for receipts.
    pub fn notice_with(&mut self, net: &Net, voter: PeerId, message: &group::Message) -> Option<Message> {
        let is_open = |index: &Index| {
            self.drafts.open.iter().any(|(open, _)| open == index)
                || self.drafts.strangers.iter().any(|(with, _)| with == index)
        };
        let index = message.numbered_entries().map(|(index, _)| index).filter(is_open).last()?;
        let mut watchers = Vec::from_iter(self.drafted_to(net.me));
        for &(_, stranger) in self.drafts.strangers.iter().filter(|&&(with, _)| with <= index) {
            if watchers.iter().all(|it| it.id != stranger.id) {
                watchers.push(stranger);
            }
        }
        let Drafts { named, told, named_at, .. } = &mut self.drafts;
        if *named != watchers {
            *named_at = net.now;
        }
        told.retain(|&(_, until)| net.now < until && *named == watchers);
        if told.iter().any(|&(it, _)| it == voter) {
            watchers.clear();
        } else {
            told.push((voter, net.now + NAME_AGAIN));
            named.clone_from(&watchers);
        }
        Some(Message::Feed(self.cell, FeedTalk::Notify(index, watchers)))
    }
}
