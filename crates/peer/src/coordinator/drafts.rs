//! Sending an entry's events ahead of its commit, to watchers who count the voters' receipts themselves (`feed/drafts.rs`).
//!
//! The events come from a second state, on which each entry is tried out as it is proposed (`trials.rs`).
//! In a crowd only the relays under the root get drafts, so that their children are no later than the root's own.

use std::collections::VecDeque;
use std::time::Duration;

use wire::{Contact, Index, MemberId, PeerId, Time};

use super::pacing::PACKET_OVERHEAD;
use super::sessions::reply_in;
use super::trials::Trial;
use super::{Coordinator, Desk, receipt_senders};
use crate::cell::{Fact, State};
use crate::feed::{EventBatch, MAX_DRAFT_BYTES, Place, SplitKey, seal};
use crate::message::{Draft, Drafted, FeedTalk, Load, Message, SealedBatch};
use crate::net::Net;
use crate::sizes::CROWD;

/// The share of the uplink that one cell's drafts may take, in percent.
pub(super) const SHARE: u64 = 20;
const BURST: Duration = Duration::from_millis(500);
/// A contact is longer than an entry, so the watchers are named only when they change, and this often in case that was lost.
const NAME_AGAIN: Duration = Duration::from_secs(4);
const TIME_TO_DIAL: Duration = Duration::from_secs(1);
/// In one entry. With the watchers, they must be no more than a voter takes.
const MAX_STRANGERS: usize = 6;
/// A cell with so many watchers has always just committed, and takes a traveller in without an entry that could introduce it.
const BUSY: usize = 8;

#[derive(Default)]
pub(super) struct Drafts {
    /// With every entry that has been proposed.
    pub ahead: Option<Box<State>>,
    open: VecDeque<Open>,
    /// For the travellers whom those entries take in.
    replies: Vec<(Index, PeerId, Drafted)>,
    /// They get this entry's receipts, though they are not watching.
    strangers: Vec<(Index, Contact)>,
    paid_at: Time,
    /// The watchers as they were last named, and when they were last others than before.
    named: Vec<Contact>,
    named_at: Time,
    senders: Vec<Sender>,
    /// Until when those hold, and for which prompt followers.
    chosen: (Time, Vec<MemberId>),
}

/// A follower, and the watchers to whom it sends receipts.
struct Sender {
    id: PeerId,
    watchers: Vec<Contact>,
    /// Until when it need not be told again.
    told_until: Time,
}

/// The draft of an entry that is not yet applied.
struct Open {
    index: Index,
    /// It waits here until our own disk has its entry.
    unsent: Option<Drafted>,
    key: Option<SplitKey>,
    /// Of the view after it.
    digest: Option<[u8; 16]>,
    /// Those that we knew of as we split the key.
    incarnations: Option<[u8; 8]>,
}

impl Drafts {
    pub fn digest_after(&self, index: Index) -> Option<[u8; 16]> {
        self.open.iter().find(|it| it.index == index)?.digest
    }

    /// Whether the events of this entry have been sent ahead, to watchers whom the voters have had time to dial.
    pub fn has_gone_ahead(&self, index: Index, now: Time) -> bool {
        self.open.iter().any(|it| it.index == index && it.unsent.is_none()) && now - self.named_at >= TIME_TO_DIAL
    }

    fn choose_senders(&mut self, net: &Net, group: &group::Group, watchers: Vec<Contact>, is_relayed: bool) {
        let prompt = || group.config().voters().map(|it| it.id).filter(|&it| group.is_prompt(it));
        if self.named != watchers {
            (self.named, self.named_at) = (watchers, net.now);
        } else if net.now < self.chosen.0 && prompt().eq(self.chosen.1.iter().copied()) {
            return;
        }
        self.chosen = (net.now + NAME_AGAIN, prompt().collect());
        let earlier = std::mem::take(&mut self.senders);
        for (id, watchers) in receipt_senders::choose(net, group, &self.named) {
            // A whole subtree waits for each relay.
            let watchers = if is_relayed { self.named.clone() } else { watchers };
            let told = earlier.iter().find(|it| it.id == id && it.watchers == watchers);
            self.senders.push(Sender { id, watchers, told_until: told.map_or(net.now, |it| it.told_until) });
        }
    }
}

impl Coordinator {
    /// Each voter sends each of them a packet for each entry, and has to shake hands with each.
    fn drafted_to(&self, me: Contact) -> impl Iterator<Item = Contact> {
        let all = (!self.audience.needs_signatures()).then(|| self.audience.candidates().map(|(it, _)| it));
        all.into_iter().flatten().filter(move |it| it.id != me.id).chain(self.audience.relays_under_root()).take(CROWD)
    }

    /// Has the voters send `stranger` their receipts for the next entry.
    pub(super) fn introduce(&mut self, desk: &Desk, stranger: Contact) {
        let (net, drafts) = (&desk.env.net, &mut self.drafts);
        if self.audience.len() < BUSY
            && !self.arrivals.is_rush
            && drafts.strangers.len() < MAX_STRANGERS
            && stranger.id != net.me.id
            && !net.is_backed_up()
        {
            drafts.strangers.push((desk.group.last_index().next(), stranger));
        }
    }

    /// A draft costs as much as the batch that follows it.
    fn can_afford_drafts(&self, net: &Net, watchers: usize) -> bool {
        let bytes_a_second = watchers * self.audience.stream_kbit as usize * 1000 / 8;
        self.relief.is_none()
            && !self.audience.lacks_usual_rate()
            && self.load() == Load::Light
            && net.time_to_send(bytes_a_second, SHARE) <= Duration::from_secs(1)
    }

    pub(super) fn wants_drafts(&self, net: &Net) -> bool {
        let watchers = self.drafted_to(net.me).count();
        watchers > 0 && self.can_afford_drafts(net, watchers)
    }

    /// For the entry that has just been tried out, and is about to be proposed.
    pub(super) fn draft(&mut self, desk: &Desk, Trial { before, applied }: Trial) -> Option<()> {
        let env = &*desk.env;
        let (now, watchers) = (env.net.now, self.drafted_to(env.net.me).count());
        let ahead = self.drafts.ahead.as_ref().filter(|_| self.wants_drafts(&env.net))?;
        let (index, tick) = (desk.group.last_index().next(), ahead.game.tick());
        if applied.events.is_empty() || self.drafts.paid_at - now > BURST || env.net.is_backed_up() {
            return None;
        }
        let mut batch = EventBatch::new(self.epoch, before, tick, applied.events);
        batch.place = (self.audience.len() >= CROWD).then(|| Place::of(index, ahead, desk.group));
        let digest = self.audience.has_relays().then(|| EventBatch::digest_of(&ahead.game.cell().view()));
        batch.digest = digest;
        let SealedBatch { batch, signature } = seal(&env.net, self.cell, &batch, batch.digest.is_some());
        if batch.len() > MAX_DRAFT_BYTES {
            return None;
        }
        let cost = env.net.time_to_send((batch.len() + PACKET_OVERHEAD) * watchers, SHARE);
        self.drafts.paid_at = self.drafts.paid_at.max(now) + cost;
        let (content, key) = match signature.map(|it| SplitKey::lock(&it, desk.group.config().majority() - 1)) {
            Some((locked, key)) => (Drafted::Locked(batch, locked.into()), Some(key)),
            None => (Drafted::Batch(batch), None),
        };
        let incarnations = key.as_ref().and_then(|_| desk.group.known_incarnations());
        self.drafts.open.push_back(Open { index, unsent: Some(content), key, digest, incarnations });
        for fact in &applied.facts {
            if let Fact::Arrived(player) = *fact
                && let Some((_, session)) = ahead.session(player).filter(|_| !self.audience.has_relays())
                && let Some(digest) = ahead.digest_answers(&applied.facts)
            {
                let reply = reply_in(desk, ahead, player, session, Index(0));
                self.drafts.replies.push((
                    index,
                    session.login.machine(player),
                    Drafted::Reply(Box::new(reply), digest),
                ));
            }
        }
        Some(())
    }

    /// The group has turned down what was drafted last.
    pub(super) fn drop_drafts(&mut self) {
        self.drafts = Drafts::default();
    }

    pub(super) fn send_drafts(&mut self, desk: &mut Desk) {
        self.drafts.open.retain(|it| it.index > desk.group.applied());
        self.drafts.replies.retain(|&(index, ..)| index > desk.group.applied());
        self.drafts.strangers.retain(|&(index, _)| index > desk.group.applied());
        let Some(own) = self.drafts.open.front().and_then(|_| desk.group.own_receipt()) else { return };
        let majority = desk.group.config().majority() as u8;
        let cell = self.cell;
        let draft =
            |index, content| Message::Feed(cell, FeedTalk::Draft(own.up_to(index), Draft { majority, content }));
        for (index, player, reply) in Vec::from_iter(self.drafts.replies.extract_if(.., |it| it.0 <= own.index)) {
            if let Some(traveller) = self.drafted_to(desk.env.net.me).find(|it| it.id == player) {
                desk.env.net.send_if_easy(&traveller, draft(index, reply));
            }
        }
        let written = self.drafts.open.iter_mut().take_while(|it| it.index <= own.index);
        for (index, content) in Vec::from_iter(written.filter_map(|it| Some((it.index, it.unsent.take()?)))) {
            let draft = draft(index, content);
            self.drafted_to(desk.env.net.me).for_each(|watcher| desk.env.net.send_if_easy(&watcher, draft.clone()));
        }
    }

    /// Asks the voter at `place` for receipts, if this message to it has entries whose drafts wait for some.
    pub fn notify_with(
        &mut self,
        net: &mut Net,
        group: &group::Group,
        (voter, place): (&Contact, u8),
        message: &group::Message,
    ) {
        if message.is_unhurried() {
            return;
        }
        let notice = |index| match self.drafts.open.iter().find(|it| it.index == index) {
            Some(open) => Some((index, open.key.as_ref().map(|key| key.share(place)), open.incarnations)),
            None => self.drafts.strangers.iter().any(|&(with, _)| with == index).then_some((index, None, None)),
        };
        let notices = Vec::from_iter(message.numbered_entries().filter_map(|(index, _)| notice(index)));
        let Some(&(last, ..)) = notices.last() else { return };
        let mut watchers = Vec::from_iter(self.drafted_to(net.me));
        for &(_, stranger) in self.drafts.strangers.iter().filter(|&&(with, _)| with <= last) {
            if watchers.iter().all(|it| it.id != stranger.id) {
                watchers.push(stranger);
            }
        }
        self.drafts.choose_senders(net, group, watchers, self.audience.has_relays());
        let sender = self.drafts.senders.iter_mut().find(|it| it.id == voter.id && !it.watchers.is_empty());
        let Some(sender) = sender else { return };
        if net.now >= sender.told_until {
            sender.told_until = net.now + NAME_AGAIN;
            net.send_if_easy(voter, Message::Feed(self.cell, FeedTalk::Watchers(sender.watchers.clone())));
        }
        for (index, share, incarnations) in notices {
            let notice = FeedTalk::Notify(self.epoch, index, share, incarnations);
            net.send_if_easy(voter, Message::Feed(self.cell, notice));
        }
    }
}
