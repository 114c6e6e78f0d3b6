//! How committed events reach the watchers.
//!
//! Every watcher of a cell has a [`Feed`]: a [`ReplicatedView`], a parent that fills it, and maybe children that it
//! fills. The coordinator's is the root. In most cells all watchers are the root's children. In a crowd the coordinator
//! makes some of them relays, and then signs each batch, so that a relay can delay events but not change them.
//!
//! The coordinator only *assigns* parents. A child *subscribes* to its parent, saying how far it has got, and is sent
//! the rest, or a snapshot. So any gap, from a lost connection to a new coordinator, is mended in the same way. A
//! parent feeds only those whom the coordinator has assigned to it, or strangers could take all of its places and its
//! uplink.

mod agreement;
mod cell_feed;
mod drafts;
mod expected;
mod fast_clocks;
mod locks;
mod replicated_view;

use std::collections::{BTreeMap, VecDeque};

use game::Game;
use link::Care;
use wire::{Blob, CellId, ChunkRef, Contact, Epoch, Hash, Index, PeerId, Planted, Time};

use self::agreement::WORD_BYTES;
pub(crate) use self::agreement::{AnswerWords, Voters};
use self::cell_feed::{Feed, LEASE};
pub(crate) use self::cell_feed::{seal, sign_pass};
pub(crate) use self::drafts::{MAX_DRAFT_BYTES, WithReceipt};
pub(crate) use self::locks::SplitKey;
pub(crate) use self::replicated_view::{EventBatch, PARENT_TICKS, Place, ReplicatedView};
use crate::cell::{Events, State};
use crate::chunks::{Chunks, Reader};
use crate::message::{CellRequest, Code, CodedWord, FeedTalk, Hint, JointWord, KeyTag, Message, RouteTalk, Said};
use crate::net::Net;
use crate::routes::Routes;
use crate::sizes::CROWD;

/// Feeds that this peer keeps at others' bidding.
const MAX_FEEDS: usize = 16;
/// A player mostly strays to a neighbour and comes back.
const ATTACHMENTS_KEPT: usize = 6;

pub(crate) struct Feeds {
    game: &'static dyn Game,
    feeds: BTreeMap<CellId, Feed>,
    /// The latest first.
    attachments: VecDeque<(CellId, Hash, Blob)>,
    /// The player's cell, whose feed is never dropped.
    followed: Option<CellId>,
    /// Something has changed that the player may be waiting for.
    pub stirred: bool,
    expected: Option<expected::Expected>,
    wake: Option<Time>,
}

impl Feeds {
    pub fn new(game: &'static dyn Game) -> Self {
        Self {
            game,
            feeds: BTreeMap::new(),
            attachments: VecDeque::new(),
            followed: None,
            stirred: false,
            expected: None,
            wake: None,
        }
    }

    pub fn replicated_view(&self, cell: CellId) -> Option<&ReplicatedView> {
        self.feeds.get(&cell)?.replicated.as_ref()
    }

    /// Forgets the views that have panicked, so that they are fetched anew. Returns the cell of one of them.
    pub fn drop_broken_views(&mut self) -> Option<CellId> {
        let mut dropped = None;
        for (&cell, feed) in &mut self.feeds {
            if feed.replicated.take_if(|replicated| replicated.view.is_broken()).is_some() {
                (dropped, self.stirred) = (Some(cell), true);
            }
        }
        dropped
    }

    pub fn attachment(&self, hash: Hash) -> Option<&Blob> {
        self.attachments.iter().find(|(_, kept, _)| *kept == hash).map(|(.., contents)| contents)
    }

    pub fn children(&self) -> usize {
        self.feeds.values().map(|feed| feed.children.len()).sum()
    }

    pub fn cells(&self) -> Vec<CellId> {
        self.feeds.keys().copied().collect()
    }

    /// Tells the coordinators of crowds if our uplink has changed, since they choose and load their relays by it.
    pub fn report_uplink(&mut self, net: &mut Net, routes: &mut Routes) {
        let vitals = net.links.own_vitals();
        for feed in self.feeds.values_mut().filter(|feed| feed.is_in_a_crowd()) {
            let is_slowed = vitals.is_slowed_by_others() || vitals.datagrams_per_s() < feed.told_per_s / 4 * 3;
            if (vitals.has_another_uplink_than(feed.told_kbit) || feed.relay && is_slowed)
                && routes.request(net, feed.cell, CellRequest::Gauged(vitals))
            {
                (feed.told_kbit, feed.told_per_s) = (vitals.uplink_kbit, vitals.datagrams_per_s());
            }
        }
    }

    /// It has lost whatever it was sent, so a snapshot for it is no repeat.
    pub fn on_restart(&mut self, peer: PeerId) {
        self.feeds.values_mut().for_each(|feed| feed.on_restart(peer));
    }

    /// The player has moved on to `cell`, or has left play.
    pub fn follow(&mut self, net: &mut Net, cell: Option<CellId>) {
        let left = std::mem::replace(&mut self.followed, cell).filter(|&left| Some(left) != cell);
        if let Some(left) = left {
            self.feeds.entry(left).and_modify(|feed| feed.is_followed = false);
            self.hold_beyond(net, left, None);
        }
        if let Some(feed) =
            left.and_then(|left| self.feeds.get_mut(&left)).filter(|feed| !feed.relay && feed.parent.is_some())
        {
            feed.until = net.now;
            self.wake = Some(net.now);
        }
    }

    /// Makes this peer the root of a cell's feed.
    pub fn host(&mut self, net: &mut Net, chunks: &mut Chunks, state: &State, epoch: Epoch, voters: Voters) {
        let cell = state.id();
        let feed = self.feeds.entry(cell).or_insert_with(|| Feed::new(net, cell));
        if feed.has_left_era_of(epoch) {
            return;
        }
        (feed.until, feed.relay, feed.agreement.voters) = (net.now + LEASE, false, voters);
        if let Some(parent) = feed.parent.take() {
            feed.drop_unconfirmed_view();
            net.send(&parent, Message::Feed(cell, FeedTalk::Unsubscribe));
        }
        if feed.agreement.last_held().is_some_and(|it| it.epoch != epoch) {
            feed.agreement.take_held();
        }
        let (ours, end) = (state.events(), feed.replicated.as_ref().map(|it| feed.agreement.end(it.events())));
        if end.is_none_or(|end| end.version <= ours.version && end != ours) {
            let view = self.game.load_view(&state.game.cell().view());
            let view = view.unwrap_or_else(|_| game::guard::fail("load_view", "it cannot read the cell's own view"));
            let replicated = feed.replicated.insert(ReplicatedView::new(view, ours.version, state.game.tick(), epoch));
            replicated.digest = ours.digest;
            feed.agreement.take_held();
            feed.pour_at = net.now;
            self.wake = Some(net.now);
            self.stirred = true;
        }
        self.wake.get_or_insert(net.now + LEASE / 3);
        self.mind_attachment(net, chunks, cell);
    }

    /// Sends the committed batch that led to `state` down from the root. It is signed if it has a digest of the view.
    /// Returns how many bytes that takes for each child.
    pub fn publish(&mut self, net: &mut Net, state: &State, batch: EventBatch, is_drafted: bool) -> usize {
        let cell = state.id();
        let is_signed = batch.digest.is_some();
        let sealed = seal(net, cell, &batch, is_signed);
        let mut size = wire::encoded_len(&sealed);
        // What an earlier release has logged has no digest, and reaches the watchers as a snapshot.
        let can_be_borne_out = state.digests_events() || batch.version() == batch.after;
        if let Some(feed) = self.feeds.get_mut(&cell).filter(|it| can_be_borne_out && !it.has_left_era_of(batch.epoch))
        {
            if batch.version() > batch.after && !feed.is_crowd(is_signed) {
                size += WORD_BYTES * usize::from(feed.agreement.voters.majority > 1);
            }
            feed.publish(net, batch, sealed, is_drafted);
            self.stir(cell);
        }
        size
    }

    fn stir(&mut self, cell: CellId) {
        self.wake = Some(self.wake.unwrap_or(Time::NEVER).min(self.feeds.get(&cell).map_or(Time::NEVER, Feed::due)));
        self.stirred = true;
    }

    /// Whose word counts in the cell that the player is in. The root knows better.
    pub fn set_voters(&mut self, net: &mut Net, cell: CellId, hint: &Hint, planted: Planted) {
        let Some(feed) = self.feeds.get_mut(&cell).filter(|it| it.parent.is_some()) else { return };
        let known = &feed.agreement.voters;
        if !feed.is_followed || known.config != hint.config || known.contacts != hint.voters {
            feed.is_followed = true;
            feed.agreement.voters = Voters::new(hint.config, hint.voters.clone(), hint.majority(), planted);
            self.show_agreed(net, cell);
        }
    }

    /// `voter` has said itself what its log has come to.
    pub fn on_word(&mut self, net: &mut Net, cell: CellId, voter: PeerId, events: Events, codes: Vec<(KeyTag, Code)>) {
        if let Some(feed) = self.feeds.get_mut(&cell).filter(|_| codes.len() <= 2 * CROWD) {
            feed.agreement.on_word(net, cell, voter, events, codes);
            self.show_agreed(net, cell);
        }
    }

    /// The same, in a receipt.
    pub fn on_said(&mut self, net: &mut Net, cell: CellId, voter: PeerId, said: Said) {
        let Some(feed) = self.feeds.get_mut(&cell) else { return };
        feed.drafts.answers.hear(voter, said.answers);
        for events in said.events.into_iter().take(CROWD) {
            feed.agreement.on_word(net, cell, voter, events, Vec::new());
        }
        self.show_agreed(net, cell);
    }

    /// The player is about to be shown this cell.
    pub fn confirm_view(&mut self, cell: CellId) {
        if let Some(replicated) = self.feeds.get_mut(&cell).and_then(|it| it.replicated.as_mut()) {
            replicated.is_confirmed = true;
        }
    }

    pub fn on_passed_words(
        &mut self,
        net: &mut Net,
        cell: CellId,
        from: Contact,
        config: Index,
        words: Vec<CodedWord>,
    ) {
        if self.feeds.get(&cell).is_some_and(|it| it.is_signer(from.id)) {
            self.take_words(net, cell, from, config, words);
        }
    }

    pub fn on_joint_word(&mut self, net: &mut Net, cell: CellId, from: Contact, config: Index, word: JointWord) {
        let is_sound = word.codes.len() <= 2 * CROWD && word.voters.len() <= group::Configuration::MAX;
        let Some(feed) = self.feeds.get(&cell).filter(|it| is_sound && it.is_fed_by(from.id)) else { return };
        feed.relay_word(net, config, &word);
        let JointWord { voters, version, codes } = word.only_for(|tag| tag == KeyTag::of(net.me.id));
        let own = codes.into_iter().map(|(_, code)| CodedWord { voters: voters.clone(), version, code });
        self.take_words(net, cell, from, config, own.collect());
    }

    fn take_words(&mut self, net: &mut Net, cell: CellId, from: Contact, config: Index, words: Vec<CodedWord>) {
        let Some(feed) = self.feeds.get_mut(&cell) else { return };
        let known = feed.agreement.voters.config;
        if feed.is_followed && config > known && feed.is_signer(from.id) {
            net.send(&from, Message::Route(cell, RouteTalk::Where { doubt: false, config: known }));
        }
        feed.agreement.on_coded(words);
        self.show_agreed(net, cell);
    }

    /// At the root. Each pair is one of its children, and a watcher under that.
    pub fn set_branches(&mut self, cell: CellId, branches: impl Iterator<Item = (PeerId, PeerId)>) {
        if let Some(feed) = self.feeds.get_mut(&cell) {
            feed.agreement.branches = branches.map(|(child, watcher)| (child, KeyTag::of(watcher))).collect();
        }
    }

    pub fn on_words_wanted(&mut self, net: &mut Net, cell: CellId, watcher: Contact) {
        if let Some(feed) = self.feeds.get_mut(&cell).filter(|it| it.parent.is_none()) {
            feed.agreement.on_wanted(net, cell, watcher);
        }
    }

    fn show_agreed(&mut self, net: &mut Net, cell: CellId) {
        if let Some(feed) = self.feeds.get_mut(&cell).filter(|it| it.agreement.last_held().is_some()) {
            feed.show_agreed(net);
            self.pass_on_attachment(net, cell);
            self.stir(cell);
        }
    }

    /// Whether the event at `version` still waits for words.
    pub fn is_holding(&self, cell: CellId, version: wire::Version) -> bool {
        let is_unshown = self.replicated_view(cell).is_some_and(|it| it.version < version);
        is_unshown && self.feeds.get(&cell).is_some_and(|it| it.agreement.last_held().is_some())
    }

    /// Whether the root holds events that no majority can bear out.
    pub fn is_disputed(&self, cell: CellId) -> bool {
        self.feeds.get(&cell).is_some_and(|it| it.parent.is_none() && it.agreement.is_disputed())
    }

    /// Whether only its coordinator waits for the voters' words.
    pub fn is_crowd(&self, cell: CellId) -> bool {
        let is_signed = self.replicated_view(cell).is_some_and(|it| it.proof().is_some());
        self.feeds.get(&cell).is_some_and(|feed| feed.is_crowd(is_signed))
    }

    /// Gives a new root the batches that led up to its view, oldest first, for children that have missed some.
    pub fn recall(&mut self, net: &Net, cell: CellId, epoch: Epoch, recent: VecDeque<EventBatch>) {
        let Some(replicated) = self.feeds.get_mut(&cell).and_then(|feed| feed.replicated.as_mut()) else { return };
        for mut batch in recent.into_iter().rev() {
            batch.epoch = epoch;
            let sealed = seal(net, cell, &batch, true);
            replicated.recall(batch, sealed);
        }
    }

    /// The parent that has been feeding us this cell.
    pub fn perch(&self, cell: CellId) -> Option<PeerId> {
        self.feeds.get(&cell).filter(|feed| feed.replicated.is_some())?.parent.map(|parent| parent.id)
    }

    /// Whether the clock of a peer that the cell's ticks pass through gains on that of the next.
    pub fn clock_gains(&self, net: &Net, cell: CellId) -> bool {
        self.feeds.get(&cell).is_some_and(|feed| feed.clock_gains(net))
    }

    /// `coordinator` has called us. Its batches may have come already, by way of our parent.
    pub fn recognise(&mut self, net: &mut Net, cell: CellId, epoch: Epoch, coordinator: PeerId) {
        let kept = self.kept_attachment(cell);
        if let Some(feed) = self.feeds.get_mut(&cell) {
            feed.recognise(net, epoch, coordinator, kept);
            self.wake = Some(self.wake.unwrap_or(Time::NEVER).min(feed.due()));
            self.stirred = true;
        }
    }

    pub fn committed(&self, cell: CellId) -> Option<(Epoch, Index)> {
        self.feeds.get(&cell)?.committed
    }

    /// At the root, before it publishes.
    pub fn note_commit(&mut self, cell: CellId, epoch: Epoch, index: Index) {
        self.feeds.entry(cell).and_modify(|feed| feed.committed = Some((epoch, index)));
    }

    /// Events of an epoch after this one wait, since they may be of another history.
    pub fn hold_beyond(&mut self, net: &mut Net, cell: CellId, epoch: Option<Epoch>) {
        if let Some(feed) = self.feeds.get_mut(&cell).filter(|feed| feed.last_epoch != epoch) {
            feed.last_epoch = epoch;
            feed.take_early(net);
            self.wake = Some(self.wake.unwrap_or(Time::NEVER).min(feed.due()));
        }
    }

    pub fn believes_coordinator_of(&self, cell: CellId, hint: &Hint) -> bool {
        self.feeds.get(&cell).zip(hint.coordinator).is_some_and(|(feed, it)| feed.has_latest_signer(hint.epoch, it.id))
    }

    /// The player has just asked `coordinator` to let it in.
    pub fn subscribe_ahead(&self, net: &mut Net, cell: CellId, coordinator: Contact) {
        self.feeds.get(&cell).inspect(|feed| feed.subscribe_ahead(net, coordinator, self.kept_attachment(cell)));
    }

    /// The player has been offered to `cell`, so its coordinator is about to assign it. Not waiting for that leaves the view time
    /// to repeat a lost packet. A coordinator that would have to shake hands first may be putting newcomers off.
    pub fn look_ahead(&mut self, net: &mut Net, cell: CellId, hint: &Hint) {
        if let Some(parent) = hint.coordinator.filter(|it| net.links.is_warm(net.now, it.id))
            && !self.feeds.contains_key(&cell)
        {
            let assignment = FeedTalk::Assign { epoch: hint.epoch, parent, relay: false, pass: None };
            self.on_talk(net, parent, cell, assignment, Blob::default(), true);
        }
    }

    /// Sends the view right behind an assignment that has to wait for a handshake. That saves a traveller two trips.
    pub fn serve_unasked(&mut self, net: &mut Net, cell: CellId, traveller: Contact) {
        if let Some(feed) = self.feeds.get_mut(&cell).filter(|_| !net.is_backed_up()) {
            feed.serve_unasked(net, traveller);
            self.pass_on_attachment(net, cell);
        }
    }

    fn kept_attachment(&self, cell: CellId) -> Option<Hash> {
        self.attachments.iter().find(|(of, ..)| *of == cell).map(|&(_, hash, _)| hash)
    }

    /// Whether an assignment would make its sender the source of a cell's events, as only a voter may become.
    pub fn would_heed_anew(&self, cell: CellId, epoch: Epoch, sender: PeerId, expected: bool) -> bool {
        match self.feeds.get(&cell) {
            Some(feed) => !feed.has_latest_signer(epoch, sender),
            None => expected || self.followed == Some(cell),
        }
    }

    /// Whether this peer, as a relay, is to feed `peer`.
    pub fn admits(&self, net: &Net, cell: CellId, peer: PeerId, pass: Option<&wire::Signature>) -> bool {
        self.feeds.get(&cell).is_some_and(|feed| feed.admits(net, peer, pass))
    }

    /// `expected` says whether the player may be on the way into a cell that has no feed yet.
    pub fn on_talk(&mut self, net: &mut Net, from: Contact, cell: CellId, talk: FeedTalk, body: Blob, expected: bool) {
        let has_room = || self.feeds.values().filter(|feed| feed.parent.is_some()).count() < MAX_FEEDS;
        if matches!(talk, FeedTalk::Assign { .. }) && (self.followed == Some(cell) || expected && has_room()) {
            self.feeds.entry(cell).or_insert_with(|| Feed::new(net, cell));
        }
        let kept = self.kept_attachment(cell);
        let Some(feed) = self.feeds.get_mut(&cell) else {
            if matches!(talk, FeedTalk::Batch(..)) {
                net.send(&from, Message::Feed(cell, FeedTalk::Unsubscribe));
            }
            return;
        };
        match talk {
            FeedTalk::Assign { epoch, parent, relay, pass } => {
                feed.on_assign(net, from, epoch, (parent, pass), relay, kept)
            }
            FeedTalk::Subscribe { have, attachment, relay, .. } => {
                feed.on_subscribe(net, from, have, attachment, relay)
            }
            FeedTalk::Renew => feed.on_renew(net.now, from.id),
            FeedTalk::Unsubscribe => feed.on_unsubscribe(from.id),
            FeedTalk::Batch(sealed, committed) => {
                let committed = committed.filter(|&(epoch, _)| feed.has_latest_signer(epoch, from.id));
                feed.committed = feed.committed.max(committed);
                feed.on_batch(net, from, sealed, kept);
                self.forget_what_has_come();
            }
            FeedTalk::Snapshot { events, tick, view, proof } => {
                feed.on_snapshot(self.game, net, from, (events, tick), &view, proof)
            }
            FeedTalk::Attachment if feed.is_fed_by(from.id) && body.len() <= ChunkRef::MAX_LEN as usize => {
                self.keep_attachment(cell, body)
            }
            FeedTalk::ClockGains if feed.is_fed_by(from.id) => feed.on_warning(net.now),
            FeedTalk::Attachment | FeedTalk::ClockGains | FeedTalk::Word(_) => {}
            FeedTalk::Draft(..) | FeedTalk::Watchers(_) | FeedTalk::Notify(..) | FeedTalk::Receipt(..) => {}
        }
        self.pass_on_attachment(net, cell);
        self.stir(cell);
    }

    pub fn on_attachment_read(&mut self, net: &mut Net, cell: CellId, contents: Blob) {
        self.keep_attachment(cell, contents);
        self.pass_on_attachment(net, cell);
        self.stirred = true;
    }

    fn keep_attachment(&mut self, cell: CellId, contents: Blob) {
        // A short attachment may overtake a long one, or the snapshot that names it. So the one on show stays too.
        let shown = self.feeds.get(&cell).and_then(Feed::attachment);
        let hash = contents.name().hash;
        self.attachments.retain(|&(of, kept, _)| of != cell || Some(kept) == shown && kept != hash);
        self.attachments.push_front((cell, hash, contents));
        // Those of cells with a feed stay.
        let mut spare = 0;
        self.attachments.retain(|(of, ..)| {
            spare += usize::from(!self.feeds.contains_key(of));
            self.feeds.contains_key(of) || spare <= ATTACHMENTS_KEPT
        });
    }

    /// At the root, reads the attachment from disk if it is not at hand.
    pub fn mind_attachment(&mut self, net: &mut Net, chunks: &mut Chunks, cell: CellId) {
        match self.replicated_view(cell).and_then(|replicated| replicated.view.attachment()) {
            Some(attachment) if self.attachment(attachment.hash).is_none() => {
                _ = chunks.read(net, attachment.hash, Reader::Attachment(cell))
            }
            _ => self.pass_on_attachment(net, cell),
        }
    }

    fn pass_on_attachment(&mut self, net: &mut Net, cell: CellId) {
        let Some(feed) = self.feeds.get_mut(&cell).filter(|feed| !feed.children.is_empty()) else { return };
        let Some(hash) = feed.attachment() else { return };
        let Some((.., contents)) = self.attachments.iter().find(|(_, kept, _)| *kept == hash) else { return };
        feed.pass_on_attachment(net, hash, contents);
    }

    pub fn wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER).min(self.expected.as_ref().map_or(Time::NEVER, |it| it.due))
    }

    pub fn tend(&mut self, net: &mut Net, routes: &mut Routes) {
        let now = net.now;
        self.ask_for_the_overdue(net);
        self.feeds.retain(|&cell, feed| {
            feed.drop_silent_children(now);
            let kept = self.followed == Some(cell) || feed.until > now || !feed.children.is_empty();
            for parent in feed.parent.iter().chain(&feed.outgoing).filter(|_| !kept) {
                net.send(parent, Message::Feed(cell, FeedTalk::Unsubscribe));
            }
            kept
        });
        for feed in self.feeds.values_mut() {
            if now >= feed.pour_at {
                feed.pour(net, Care::Reliable);
            }
            let wanted = feed.attachment();
            let kept = wanted.filter(|wanted| self.attachments.iter().any(|(_, kept, _)| kept == wanted));
            feed.ask_for_words(net, routes.coordinator(feed.cell), kept);
            let Some(parent) = feed.parent else { continue };
            if now >= feed.starves_at() {
                // A coordinator that is short of processor time is the likelier cause of a short silence.
                let is_excused = feed.complaints == 0 && routes.lateness(net, feed.cell) > now - feed.heard;
                (feed.heard, feed.complaints) = (now, feed.complaints + 1);
                if !is_excused {
                    routes.request_once(net, feed.cell, CellRequest::Starved(parent.id));
                }
            }
            if now >= feed.subscribed + LEASE / 3 {
                feed.renew(net, parent, kept == wanted, kept);
            }
        }
        let soonest = self.feeds.values().map(Feed::due).min();
        self.wake = soonest.map(|due| due.min(now + LEASE / 3));
    }
}
