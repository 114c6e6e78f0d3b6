//! One cell's feed at one peer: taking batches from its parent, and pouring them out to its children.

use std::collections::VecDeque;
use std::time::Duration;

use game::Game;
use group::Era;
use link::{Care, Class};
use wire::{Blob, Bytes, CellId, Contact, Epoch, Hash, Index, PeerId, Signature, Tick, Time, Version, decode, encode};

use super::agreement::{Agreement, Held, send_joint};
use super::drafts::Drafts;
use super::fast_clocks::Warnings;
use super::replicated_view::Reach;
use super::{EventBatch, ReplicatedView};
use crate::cell::Events;
use crate::message::{FeedTalk, JointWord, KeyTag, Message, RouteTalk, SealedBatch, WordTalk};
use crate::net::Net;
use crate::sizes::CROWD;

const SIGNED_BATCH: &str = "driftmoor events";
const SIGNED_PASS: &str = "driftmoor place in a feed";
/// How long a child is fed, and a feed is kept, without a word. Both are renewed three times as often.
pub(super) const LEASE: Duration = Duration::from_secs(12);
/// Between subscriptions that ask for the same thing.
const SUBSCRIBE_AGAIN: Duration = Duration::from_millis(700);
/// A relay is given up after five times its usual gap, within these bounds. A relay gives up on its own parent
/// sooner than its children do on it.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(450));
const LEAF_PATIENCE: Duration = Duration::from_millis(150);
/// A snapshot or an attachment is not sent to one child again within this long. If it is slow, another would be slower.
const SERVE_AGAIN: Duration = Duration::from_secs(3);
/// With fewer players than this, the next batch is too long in coming to show a loss, so events are sent twice.
const QUIET_CELL: usize = 12;
/// The share of the uplink, in percent, that changes of the attachment may take. Watchers skip the attachments that do not fit.
const ATTACHMENT_SHARE: u64 = 10;
/// With more than this waiting for the uplink, a snapshot would be out of date when it came, and its child would only ask
/// for another. So the child waits here, and each new batch is a chance to serve it.
const MAX_VIEW_BACKLOG: usize = 64 << 10;
/// With more than this of events waiting for the uplink, children that lack more wait here, and are looked at again
/// this often. The links would drop what waits too long, and each gap would be asked for again, and again.
const MAX_EVENT_BACKLOG: usize = 32 << 10;
const POUR_AGAIN: Duration = Duration::from_millis(10);
/// So many questions in vain take two or three seconds. The view that the events follow on from may have been false.
const ASKED_BEFORE_SNAPSHOT: u32 = 3;
const MAX_CHILDREN: usize = 256;
/// Batches that may overtake a paced snapshot.
const MAX_EARLY: usize = 256;
/// Of a relay's batches that have yet to be checked, alone or together: several seconds of the largest crowd's events.
const MAX_UNCHECKED_BYTES: usize = 1 << 20;

pub(super) struct Feed {
    pub cell: CellId,
    pub replicated: Option<ReplicatedView>,
    /// `None` at the root.
    pub parent: Option<Contact>,
    /// A former parent, kept until the new one has been heard.
    pub outgoing: Option<Contact>,
    pub relay: bool,
    /// Shows the parent that the coordinator has put us there.
    pub pass: Option<Box<Signature>>,
    /// Our uplink, as the coordinator last heard of it.
    pub told_kbit: u32,
    /// And the datagrams a second that we have time for.
    pub told_per_s: u32,
    pub until: Time,
    /// The latest coordinators, whose word and signature count.
    signers: VecDeque<(Epoch, PeerId)>,
    /// Relays first, since their children wait on them.
    pub children: Vec<Child>,
    early: Vec<(EventBatch, SealedBatch)>,
    /// Batches of any later one count as early.
    pub last_epoch: Option<Epoch>,
    /// The last entry that a coordinator is known to have committed. A relay's word for that would not count.
    pub committed: Option<(Epoch, Index)>,
    pub drafts: Drafts,
    pub agreement: Agreement,
    /// This peer's player is in the cell.
    pub is_followed: bool,
    /// Batches of a coordinator that has yet to call us, and who passed each on.
    unvouched: Vec<(Contact, SealedBatch)>,
    pub subscribed: Time,
    /// When to go on with children that are behind.
    pub pour_at: Time,
    /// When a changed attachment may next be sent to the children.
    reattach_at: Time,
    /// When the parent was last heard, and the usual gap.
    pub heard: Time,
    gap: Duration,
    /// Of its silence, since then.
    pub complaints: u32,
    pub warnings: Warnings,
}

pub(super) struct Child {
    pub contact: Contact,
    until: Time,
    attachment: Option<Hash>,
    /// It has not been sent an attachment yet.
    newcomer: bool,
    /// How far it has been sent the stream. `None` while it waits for a snapshot that we cannot give yet.
    sent: Option<Reach>,
    /// Until when a snapshot or an attachment may still be on its way to it.
    served_until: Time,
    /// Until then, a batch that is sent only once might overtake those that it has asked for.
    caught_up_at: Time,
}

pub(crate) fn seal(net: &Net, cell: CellId, batch: &EventBatch, signed: bool) -> SealedBatch {
    let batch = encode(batch);
    SealedBatch { signature: signed.then(|| net.identity.sign(SIGNED_BATCH, &signed_form(net, cell, &batch))), batch }
}

fn signed_form(net: &Net, cell: CellId, batch: &Bytes) -> Bytes {
    encode(&(&net.world, cell, batch))
}

pub(crate) fn sign_pass(net: &Net, cell: CellId, parent: PeerId, child: PeerId) -> Signature {
    net.identity.sign(SIGNED_PASS, &encode(&(&net.world, cell, parent, child)))
}

impl Feed {
    pub fn new(net: &Net, cell: CellId) -> Self {
        let now = net.now;
        Self {
            cell,
            replicated: None,
            parent: None,
            outgoing: None,
            relay: false,
            pass: None,
            told_kbit: net.links.own_vitals().uplink_kbit,
            told_per_s: u16::MAX.into(),
            until: now + LEASE,
            signers: VecDeque::new(),
            children: Vec::new(),
            early: Vec::new(),
            last_epoch: None,
            committed: None,
            drafts: Drafts::default(),
            agreement: Agreement::default(),
            is_followed: false,
            unvouched: Vec::new(),
            subscribed: now,
            pour_at: Time::NEVER,
            reattach_at: now,
            heard: now,
            gap: PATIENCE.0,
            complaints: 0,
            warnings: Warnings::default(),
        }
    }

    /// The attachment that the view names, whether or not it is at hand.
    pub fn attachment(&self) -> Option<Hash> {
        Some(self.replicated.as_ref()?.view.attachment()?.hash)
    }

    pub fn is_in_a_crowd(&self) -> bool {
        self.parent.is_some()
            && self.replicated.as_ref().is_some_and(|replicated| replicated.view.population() >= CROWD)
    }

    pub fn due(&self) -> Time {
        let renewal = if self.parent.is_some() { self.subscribed + LEASE / 3 } else { Time::NEVER };
        self.starves_at().min(renewal).min(self.pour_at).min(self.agreement.ask_at())
    }

    /// When to complain of a silent relay. A silent coordinator is the player's concern, not the feed's.
    pub fn starves_at(&self) -> Time {
        if self.parent.is_none_or(|parent| self.is_signer(parent.id)) {
            return Time::NEVER;
        }
        let patience = (self.gap * 5).clamp(PATIENCE.0, PATIENCE.1).max(self.gap.min(PATIENCE.1) * 2)
            + if self.relay { Duration::ZERO } else { LEAF_PATIENCE };
        // If it is the coordinator that is slow, the whole crowd complains.
        self.heard + patience * (1 << self.complaints.min(3))
    }

    pub fn is_signer(&self, peer: PeerId) -> bool {
        self.signers.front().is_some_and(|&(_, signer)| signer == peer)
    }

    pub fn has_left_era_of(&self, epoch: Epoch) -> bool {
        self.signers.front().is_some_and(|&(latest, _)| Era::of(epoch) < Era::of(latest))
    }

    pub fn has_latest_signer(&self, epoch: Epoch, peer: PeerId) -> bool {
        self.signers.front() == Some(&(epoch, peer))
    }

    pub fn is_fed_by(&self, peer: PeerId) -> bool {
        self.parent.iter().chain(&self.outgoing).any(|parent| parent.id == peer)
    }

    /// Whether `peer` is a child already, or has a coordinator's pass to become one.
    pub fn admits(&self, net: &Net, peer: PeerId, pass: Option<&Signature>) -> bool {
        let place = || encode(&(&net.world, self.cell, net.me.id, peer));
        self.children.iter().any(|child| child.contact.id == peer)
            || pass
                .is_some_and(|pass| self.signers.iter().any(|(_, signer)| signer.signed(SIGNED_PASS, &place(), pass)))
    }

    pub fn recognise(&mut self, net: &mut Net, epoch: Epoch, coordinator: PeerId, attachment: Option<Hash>) {
        if self.signers.front().is_none_or(|&(latest, _)| latest < epoch) {
            // Its versions are given out again in a later era.
            self.replicated.take_if(|replicated| Era::of(replicated.epoch) < Era::of(epoch));
            if coordinator != net.me.id {
                self.drop_unconfirmed_view();
            }
            self.signers.truncate(2);
            // They may be why it was replaced.
            self.agreement.take_held();
            self.signers.push_front((epoch, coordinator));
            // The silence was not our parent's fault.
            (self.heard, self.complaints) = (net.now, 0);
            for (from, sealed) in std::mem::take(&mut self.unvouched) {
                self.on_batch(net, from, sealed, attachment);
            }
        }
    }

    /// At a change of coordinator. The last one may have made it from a faulty state, and been replaced for that.
    pub fn drop_unconfirmed_view(&mut self) {
        self.replicated.take_if(|it| !it.is_confirmed && !self.relay);
    }

    pub fn on_assign(
        &mut self,
        net: &mut Net,
        from: Contact,
        epoch: Epoch,
        (parent, pass): (Contact, Option<Box<Signature>>),
        relay: bool,
        attachment: Option<Hash>,
    ) {
        self.recognise(net, epoch, from.id, attachment);
        if !self.has_latest_signer(epoch, from.id) {
            return;
        }
        if relay && !self.relay && self.is_in_a_crowd() {
            net.processor.rehearse(net.now, from.id, false);
        }
        (self.relay, self.pass, self.until) = (relay, pass, net.now + LEASE);
        let former = std::mem::replace(&mut self.parent, Some(parent).filter(|parent| parent.id != net.me.id));
        if former.map(|former| former.id) != Some(parent.id) {
            if let Some(dropped) =
                std::mem::replace(&mut self.outgoing, former).filter(|dropped| dropped.id != parent.id)
            {
                net.send(&dropped, Message::Feed(self.cell, FeedTalk::Unsubscribe));
            }
            self.complaints = 0;
            // The new parent needs a handshake and a round trip before it can be heard.
            self.heard = net.now + PATIENCE.1 + 3 * Duration::from_millis(net.links.own_vitals().delay_ms.into());
        } else if relay && net.now - self.heard < PATIENCE.0 {
            return;
        } else if self.outgoing.is_some() && net.now < self.subscribed + SUBSCRIBE_AGAIN {
            // Each late complaint is answered with the same assignment. A second subscription would have all that we
            // lack sent twice.
            return;
        }
        self.subscribe(net, self.replicated.as_ref().map(|replicated| replicated.version), attachment);
    }

    /// Subscribes to a new coordinator without waiting to be assigned to it, if its predecessor fed us itself. That
    /// saves a round trip.
    pub fn subscribe_ahead(&self, net: &mut Net, coordinator: Contact, attachment: Option<Hash>) {
        let was_direct = |parent: Contact| self.signers.iter().any(|&(_, signer)| signer == parent.id);
        if let Some(replicated) = &self.replicated
            && self.parent.is_some_and(|parent| parent.id != coordinator.id && was_direct(parent))
            && coordinator.id != net.me.id
        {
            let subscribe =
                FeedTalk::Subscribe { have: Some(replicated.version), attachment, relay: self.relay, pass: None };
            net.send(&coordinator, Message::Feed(self.cell, subscribe));
        }
    }

    pub fn subscribe(&mut self, net: &mut Net, have: Option<Version>, attachment: Option<Hash>) {
        if let Some(parent) = self.parent {
            self.subscribed = net.now;
            let subscribe = FeedTalk::Subscribe { have, attachment, relay: self.relay, pass: self.pass.clone() };
            net.send(&parent, Message::Feed(self.cell, subscribe));
        }
    }

    pub fn renew(&mut self, net: &mut Net, parent: Contact, has_attachment: bool, attachment: Option<Hash>) {
        if has_attachment && self.replicated.is_some() && net.now - self.heard < LEASE / 3 {
            self.subscribed = net.now;
            net.send_once(&parent, Message::Feed(self.cell, FeedTalk::Renew));
        } else {
            self.subscribe(net, self.replicated.as_ref().map(|replicated| replicated.version), attachment);
        }
    }

    pub fn on_subscribe(
        &mut self,
        net: &mut Net,
        from: Contact,
        have: Option<Version>,
        attachment: Option<Hash>,
        relay: bool,
    ) {
        let root = self.parent.is_none();
        let can_follow = |&(replicated, have): &(&ReplicatedView, Version)| {
            replicated
                .since(have)
                .is_some_and(|mut missed| root || missed.all(|recent| recent.sealed.signature.is_some()))
        };
        let sent =
            self.replicated.as_ref().zip(have).filter(can_follow).map(|(replicated, have)| (have, replicated.tick));
        let known = self.children.iter().position(|child| child.contact.id == from.id);
        // One that waits for a snapshot, or has one on the way, keeps its turn.
        if let Some(child) = known.map(|at| &mut self.children[at]).filter(|_| sent.is_none())
            && (child.sent.is_none() || net.now < child.served_until)
        {
            child.until = net.now + LEASE;
            return;
        }
        let earlier = known.map(|at| self.children.remove(at));
        if self.children.len() >= MAX_CHILDREN {
            return;
        }
        let served_until = earlier.as_ref().map_or(net.now, |earlier| earlier.served_until);
        let newcomer = earlier.is_none();
        let attachment = earlier.filter(|_| net.now < served_until).map_or(attachment, |earlier| earlier.attachment);
        let caught_up_at = net.now + SUBSCRIBE_AGAIN;
        let child =
            Child { contact: from, until: net.now + LEASE, attachment, newcomer, sent, served_until, caught_up_at };
        self.children.insert(if relay { 0 } else { self.children.len() }, child);
        if root && sent.zip(self.replicated.as_ref()).is_some_and(|((have, _), it)| have < it.version) {
            self.agreement.pass_on(net, self.cell, &from, Care::Reliable);
        }
        self.pour(net, Care::Reliable);
    }

    /// The view may overtake the assignment and be dropped, so the child's own subscription is served all the same.
    pub fn serve_unasked(&mut self, net: &mut Net, to: Contact) {
        self.on_subscribe(net, to, None, None, false);
        self.children.iter_mut().filter(|child| child.contact.id == to.id).for_each(|it| it.served_until = net.now);
    }

    pub fn on_restart(&mut self, peer: PeerId) {
        for child in self.children.iter_mut().filter(|child| child.contact.id == peer) {
            child.served_until = Time(0);
        }
    }

    pub fn on_renew(&mut self, now: Time, from: PeerId) {
        self.children.iter_mut().filter(|child| child.contact.id == from).for_each(|child| child.until = now + LEASE);
    }

    pub fn on_unsubscribe(&mut self, from: PeerId) {
        self.children.retain(|child| child.contact.id != from);
    }

    pub fn drop_silent_children(&mut self, now: Time) {
        self.children.retain(|child| child.until > now);
    }

    pub fn pass_on_attachment(&mut self, net: &mut Net, hash: Hash, contents: &Blob) {
        let may_reattach = net.now >= self.reattach_at;
        let wants = |child: &&mut Child| child.attachment != Some(hash) && (child.newcomer || may_reattach);
        for child in self.children.iter_mut().filter(wants) {
            if !std::mem::take(&mut child.newcomer) {
                let kbit = u64::from(net.links.own_vitals().uplink_kbit).max(1000) * ATTACHMENT_SHARE / 100;
                self.reattach_at =
                    self.reattach_at.max(net.now) + Duration::from_millis(contents.len() as u64 * 8 / kbit);
            }
            child.attachment = Some(hash);
            net.send_with(&child.contact, Message::Feed(self.cell, FeedTalk::Attachment), contents.clone());
        }
    }

    /// Sends the children what they lack, a batch each by turns, for as long as the uplink has room.
    pub fn pour(&mut self, net: &mut Net, care: Care) {
        self.pour_at = Time::NEVER;
        let Some(replicated) = &self.replicated else { return };
        for child in &mut self.children {
            child.sent.take_if(|(version, _)| *version < replicated.oldest());
            if child.caught_up_at <= net.now {
                child.caught_up_at = Time(0);
            }
        }
        let next = |child: &Child| replicated.beyond(child.sent?);
        while self.children.iter().any(|child| next(child).is_some()) {
            if net.links.backlog(Class::Event) > MAX_EVENT_BACKLOG {
                self.pour_at = net.now + POUR_AGAIN;
                break;
            }
            for level in self
                .children
                .chunk_by_mut(|one, other| (one.sent, one.caught_up_at) == (other.sent, other.caught_up_at))
            {
                let Some(recent) = next(&level[0]) else { continue };
                let committed = self.committed.filter(|_| self.parent.is_none() && !recent.events.is_empty());
                let batch = Message::Feed(self.cell, FeedTalk::Batch(recent.sealed.clone(), committed));
                let is_in_turn = recent.reach() == replicated.reach() && net.now >= level[0].caught_up_at;
                let can_be_missed = recent.events.is_empty() || recent.sealed.signature.is_some() && is_in_turn;
                let care = match care {
                    Care::Once if !can_be_missed => Care::Reliable,
                    Care::TwiceIfLossy if !is_in_turn => Care::Reliable,
                    care => care,
                };
                net.spread(level.iter().map(|child| &child.contact), &batch, care);
                level.iter_mut().for_each(|child| child.sent = Some(recent.reach()));
            }
        }
        let can_show = self.parent.is_none() || replicated.proof().is_some();
        for child in self.children.iter_mut().filter(|child| can_show && child.sent.is_none()) {
            if net.links.backlog(Class::View) > MAX_VIEW_BACKLOG {
                return;
            }
            (child.sent, child.served_until) = (Some(replicated.reach()), net.now + SERVE_AGAIN);
            net.send(&child.contact, Message::Feed(self.cell, replicated.snapshot()));
        }
    }

    /// Decodes a batch that comes from the coordinator, or that a coordinator signed.
    fn open(&self, net: &Net, from: PeerId, sealed: &SealedBatch) -> Option<EventBatch> {
        if sealed.batch.len() > MAX_UNCHECKED_BYTES && !self.is_signer(from) {
            return None;
        }
        let batch: EventBatch = decode(&sealed.batch).ok().filter(|batch: &EventBatch| batch.after.0 < u64::MAX / 2)?;
        let signer = self.signers.iter().find(|(epoch, _)| *epoch == batch.epoch).map(|&(_, signer)| signer);
        let signed = |(signer, signature): (PeerId, _)| {
            signer.signed(SIGNED_BATCH, &signed_form(net, self.cell, &sealed.batch), &signature)
        };
        (self.is_signer(from) || signer == Some(from) || signer.zip(sealed.signature).is_some_and(signed))
            .then_some(batch)
    }

    pub fn on_batch(&mut self, net: &mut Net, from: Contact, sealed: SealedBatch, attachment: Option<Hash>) {
        if !self.is_fed_by(from.id) {
            return net.send_once(&from, Message::Feed(self.cell, FeedTalk::Unsubscribe));
        }
        let overdue = net.now >= self.subscribed + SUBSCRIBE_AGAIN;
        let Some(batch) = self.open(net, from.id, &sealed) else {
            let bytes = self.unvouched.iter().map(|(_, kept)| kept.batch.len()).sum::<usize>() + sealed.batch.len();
            if self.unvouched.len() < MAX_EARLY && bytes <= MAX_UNCHECKED_BYTES && sealed.signature.is_some() {
                self.unvouched.push((from, sealed));
            }
            return;
        };
        let is_held = self.holds(&batch);
        if is_held || self.reach().is_none_or(|(version, _)| batch.after > version) {
            if self.early.len() == MAX_EARLY {
                self.early.remove(0);
            }
            // A crowd's batches are sent only once.
            let is_lost = self.early.is_empty() && sealed.signature.is_some() && self.outgoing.is_none();
            self.early.push((batch, sealed));
            // A parent sends what we lack first, unless that is a snapshot on its way or cannot be checked.
            match &self.replicated {
                Some(_) if is_held => self.hear(net, from.id),
                Some(replicated) if overdue || is_lost => {
                    self.subscribe(net, Some(replicated.version).filter(|_| self.early.len() == 1), attachment)
                }
                Some(_) => {}
                None => self.hear(net, from.id),
            }
            return;
        }
        if self.is_next(&batch) || self.outgoing.is_some() {
            self.hear(net, from.id);
        }
        self.take(net, batch, sealed);
        self.take_early(net);
    }

    /// One that follows a gap is dropped, since the parent sends both.
    pub fn take_committed_draft(&mut self, net: &mut Net, sealed: SealedBatch) {
        let Some(parent) = self.parent.filter(|parent| self.is_signer(parent.id)) else { return };
        // A relay's children need the signature, which one false share of its key would have spoilt.
        let can_pass_on = || match &sealed.signature {
            Some(signature) => parent.id.signed(SIGNED_BATCH, &signed_form(net, self.cell, &sealed.batch), signature),
            None => self.children.is_empty(),
        };
        // A crowd's watcher holds nothing, since the batch that follows comes without words.
        let is_borne_out = |batch: &EventBatch| {
            let shown = self.replicated.as_ref().map(|it| self.agreement.end(it.events()));
            !self.believes_its_root(sealed.signature.is_some())
                || shown.is_some_and(|shown| self.agreement.bears_out(shown, batch, parent.id))
        };
        if let Some(batch) = self.open(net, parent.id, &sealed)
            && self.is_next(&batch)
            && !self.holds(&batch)
            && is_borne_out(&batch)
            && can_pass_on()
        {
            self.hear(net, parent.id);
            self.take(net, batch, sealed);
            self.take_early(net);
        }
    }

    fn hear(&mut self, net: &mut Net, from: PeerId) {
        if self.parent.is_some_and(|parent| parent.id == from) {
            self.gap = (self.gap * 3 + (net.now - self.heard)) / 4;
            (self.heard, self.complaints) = (net.now, 0);
            if let Some(former) = self.outgoing.take() {
                // If this is lost, its next batch brings another.
                net.send_once(&former, Message::Feed(self.cell, FeedTalk::Unsubscribe));
            }
        }
    }

    fn take(&mut self, net: &mut Net, batch: EventBatch, sealed: SealedBatch) {
        self.publish(net, batch, sealed, false);
    }

    /// How far the batches that it has taken go, agreed or not.
    pub fn reach(&self) -> Option<Reach> {
        let shown = self.replicated.as_ref()?.reach();
        Some(self.agreement.last_held().map_or(shown, |last| (last.version(), last.tick)))
    }

    /// Whether a batch can be taken, and tells anything new.
    fn is_next(&self, batch: &EventBatch) -> bool {
        self.reach().is_some_and(|reach| batch.after <= reach.0 && (batch.version(), batch.tick) > reach)
    }

    /// A crowd's voters could not give each player their word. A crowd's batches are signed from before it is one until after,
    /// so no watcher waits for words on the batch that makes it one.
    pub fn is_crowd(&self, is_signed: bool) -> bool {
        let least = if is_signed { CROWD / 2 } else { CROWD };
        self.replicated.as_ref().is_some_and(|it| it.view.population() >= least)
    }

    /// A relay without a player shows nobody anything, and its children judge for themselves.
    fn believes_its_root(&self, is_signed: bool) -> bool {
        self.parent.is_some() && (self.is_crowd(is_signed) || self.relay && !self.is_followed)
    }

    /// Takes a batch, and passes it on once a majority bears it out. If it `is_drafted`, the children will most likely have its
    /// events before it comes.
    pub fn publish(&mut self, net: &mut Net, batch: EventBatch, sealed: SealedBatch, is_drafted: bool) {
        let Some(shown) = self.replicated.as_ref().filter(|_| self.is_next(&batch)).map(|it| it.events()) else {
            return;
        };
        // What follows it then seems to follow a gap, and brings a fresh view. The player's request for that shows the fork.
        let is_of_a_successor = self.replicated.as_ref().is_some_and(|it| it.epoch < batch.epoch);
        if is_of_a_successor && self.parent.is_some() && batch.contradicts(self.agreement.end(shown)) {
            return;
        }
        let needs_no_words = self.believes_its_root(sealed.signature.is_some());
        let held = Held { batch, sealed, is_drafted };
        if needs_no_words {
            for held in self.agreement.take_held().into_iter().chain([held]) {
                self.show(net, held, None);
            }
        } else if !self.agreement.is_full() {
            self.agreement.hold(shown, held);
            self.show_agreed(net);
        }
    }

    /// Takes what is held into the replicated view, as far as a majority bears it out.
    pub fn show_agreed(&mut self, net: &mut Net) {
        let Some(shown) = self.replicated.as_ref().map(|it| it.version) else { return };
        let is_root = self.parent.is_none();
        let teller = if is_root { Some(net.me.id) } else { self.signers.front().map(|&(_, signer)| signer) };
        let agreed = self.agreement.agreed(net, self.cell, teller).unwrap_or(shown);
        let (released, mut unsent_words) = self.agreement.release(agreed);
        for held in released {
            let needs_words =
                is_root && held.batch.version() > shown && !self.is_crowd(held.sealed.signature.is_some());
            self.show(net, held, unsent_words.take_if(|_| needs_words));
        }
        if is_root || self.is_followed {
            self.agreement.expect_words(net.now);
        }
    }

    /// The children get the voters' words on `words_on` beside it.
    fn show(&mut self, net: &mut Net, Held { batch, sealed, is_drafted }: Held, words_on: Option<Events>) {
        let Some(replicated) = self.replicated.as_mut() else { return };
        let care = match replicated.view.population() {
            // The children's acknowledgments would be a third of a parent's work. One that misses a batch asks for it.
            CROWD.. if net.wait().is_zero() => Care::Once,
            QUIET_CELL.. => Care::Reliable,
            // The next tick makes up for a lost one.
            _ if batch.version() == batch.after => Care::Once,
            _ if is_drafted => Care::TwiceIfLossy,
            _ => Care::Twice,
        };
        self.committed = self.committed.max(batch.place.as_ref().map(|it| (batch.epoch, it.index)));
        replicated.take(batch, sealed);
        replicated.forget_old(!self.children.is_empty());
        if let Some(events) = words_on {
            let joint = self.agreement.joint_word(net.me.id, events);
            let children = Vec::from_iter(self.children.iter().filter(|it| it.sent.is_some()).map(|it| it.contact));
            for child in &children {
                self.agreement.pass_down(net, self.cell, child, joint.as_ref(), care);
            }
            for watcher in
                self.agreement.waiting(net).iter().filter(|it| children.iter().all(|child| child.id != it.id))
            {
                self.agreement.pass_on(net, self.cell, watcher, care);
            }
        }
        self.warn_children(net);
        self.pour(net, care);
    }

    /// Gives each child its own code, and those of the players who hang further down.
    pub fn relay_word(&self, net: &mut Net, config: Index, word: &JointWord) {
        let known = Vec::from_iter(self.children.iter().map(|it| it.contact.id).chain([net.me.id]).map(KeyTag::of));
        for Child { contact, .. } in &self.children {
            let part = word.only_for(|tag| tag == KeyTag::of(contact.id) || !known.contains(&tag));
            send_joint(net, self.cell, contact, (config, part), Care::Reliable);
        }
    }

    /// Asks for the words that held events lack, if it is time to.
    pub fn ask_for_words(&mut self, net: &mut Net, coordinator: Option<Contact>, attachment: Option<Hash>) {
        let Some(asked) = self.agreement.take_turn_to_ask(net) else { return };
        if self.parent.is_none() {
            return self.agreement.ask_voters(net, self.cell, None);
        }
        let signer = self.parent.iter().chain(&coordinator).find(|it| self.is_signer(it.id));
        if let Some(signer) = signer {
            net.send(signer, Message::Feed(self.cell, FeedTalk::Word(WordTalk::Wanted)));
            let config = self.agreement.voters.config;
            if asked > 0 || !net.vitals(signer.id).is_strained() {
                net.send(signer, Message::Route(self.cell, RouteTalk::Where { doubt: false, config }));
            }
        }
        if asked >= ASKED_BEFORE_SNAPSHOT {
            self.subscribe(net, None, attachment);
        }
    }

    fn holds(&self, batch: &EventBatch) -> bool {
        self.last_epoch.is_some_and(|last| batch.epoch > last)
    }

    pub fn take_early(&mut self, net: &mut Net) {
        self.early.sort_by_key(|(batch, _)| batch.after);
        for (batch, sealed) in std::mem::take(&mut self.early) {
            if !self.holds(&batch) && self.reach().is_some_and(|(version, _)| batch.after <= version) {
                self.take(net, batch, sealed);
            } else {
                self.early.push((batch, sealed));
            }
        }
    }

    pub fn on_snapshot(
        &mut self,
        game: &dyn Game,
        net: &mut Net,
        from: Contact,
        (Events { version, digest }, tick): (Events, Tick),
        view: &[u8],
        proof: Option<SealedBatch>,
    ) {
        if !self.is_fed_by(from.id) || self.replicated.as_ref().is_some_and(|replicated| replicated.version >= version)
        {
            return;
        }
        let proves =
            |batch: &EventBatch| batch.version() == version && batch.digest == Some(EventBatch::digest_of(view));
        let proof = proof.and_then(|sealed| Some((self.open(net, from.id, &sealed).filter(proves)?, sealed)));
        let Some(view) = game.load_view(view).ok() else { return };
        let (tick, epoch) = match (&proof, self.signers.front()) {
            (_, Some(&(epoch, signer))) if signer == from.id => (tick, epoch),
            (Some((batch, _)), _) => (batch.tick, batch.epoch),
            _ => return,
        };
        let replicated = self.replicated.insert(ReplicatedView::new(view, version, tick, epoch));
        replicated.digest = digest;
        if let Some((batch, sealed)) = proof {
            replicated.take(batch, sealed);
        }
        // Those that go beyond it are judged afresh.
        let held = self.agreement.take_held();
        self.early.extend(held.into_iter().map(|it| (it.batch, it.sealed)));
        self.hear(net, from.id);
        self.pour(net, Care::Reliable);
        self.take_early(net);
    }
}

#[cfg(test)]
mod tests;
