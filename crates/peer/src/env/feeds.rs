//! How committed events reach the watchers.
//!
//! Every watcher of a cell has a feed: a [`Mirror`], a parent that fills it, and maybe children that it fills. The
//! coordinator's is the root. In most cells all watchers are the root's children. In a crowd the coordinator makes
//! some of them relays, and then signs each batch, so that a relay can delay events but not change them.
//!
//! The coordinator only *assigns* parents. A child *taps* its parent, saying how far it has got, and is sent the rest,
//! or a snapshot. So any gap, from a lost connection to a new coordinator, is mended in the same way.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use link::Class;
use rules::View;
use wire::{Blob, Bytes, CellId, Contact, Epoch, Hash, PeerId, Tick, Time, Version, decode, encode};

use super::mirror::Reach;
use super::{Batch, Chunks, Mirror, Net, Reader, Routes};
use crate::message::{FeedTalk, Message, Petition, Sealed};
use crate::sizes::NEEDS_RELAYS_SOON;

const SIGNED_BATCH: &str = "driftmoor events";
/// How long a child is fed, and a feed is kept, without a word. Both are renewed three times as often.
const LEASE: Duration = Duration::from_secs(12);
/// Between taps that ask for the same thing.
const TAP_AGAIN: Duration = Duration::from_millis(700);
/// A relay is given up after five times its usual gap, within these bounds. A relay gives up on its own parent
/// sooner than its children do on it.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(450));
const LEAF_PATIENCE: Duration = Duration::from_millis(150);
/// A snapshot or a mural is not sent to one child again within this long. If it is slow, another would be slower.
const SERVE_AGAIN: Duration = Duration::from_secs(3);
/// With fewer players than this, the next batch is too long in coming to show a loss, so events are sent twice.
const QUIET_CELL: usize = 12;
/// The share of the uplink, in percent, that a painter may take. Watchers skip the murals that do not fit.
const REPAINT_SHARE: u64 = 10;
/// With more than this waiting for the uplink, a snapshot would be out of date when it came, and its child would only ask
/// for another. So the child waits here, and each new batch is a chance to serve it.
const MAX_VIEW_BACKLOG: usize = 64 << 10;
/// With more than this of events waiting for the uplink, children that lack more wait here, and are looked at again
/// this often. The links would drop what waits too long, and each gap would be asked for again, and again.
const MAX_EVENT_BACKLOG: usize = 32 << 10;
const POUR_AGAIN: Duration = Duration::from_millis(10);
const MAX_CHILDREN: usize = 128;
/// Batches that may overtake a paced snapshot.
const MAX_EARLY: usize = 256;
/// Feeds that this peer keeps at others' bidding.
const MAX_FEEDS: usize = 16;
/// A player mostly strays to a neighbour and comes back.
const MURALS_KEPT: usize = 6;

#[derive(Default)]
pub(crate) struct Feeds {
    feeds: BTreeMap<CellId, Feed>,
    /// The latest first.
    murals: VecDeque<(CellId, Hash, Blob)>,
    /// The player's cell, whose feed is never dropped.
    followed: Option<CellId>,
    /// Something has changed that the player may be waiting for.
    pub stirred: bool,
    wake: Option<Time>,
}

struct Feed {
    cell: CellId,
    mirror: Option<Mirror>,
    /// `None` at the root.
    parent: Option<Contact>,
    /// A former parent, kept until the new one has been heard.
    outgoing: Option<Contact>,
    relay: bool,
    /// Our uplink, as the coordinator last heard of it.
    told_kbit: u32,
    until: Time,
    /// The latest coordinators, whose word and signature count.
    signers: VecDeque<(Epoch, PeerId)>,
    /// Relays first, since their children wait on them.
    children: Vec<Child>,
    early: Vec<(Batch, Sealed)>,
    /// Batches of a coordinator that has yet to call us, and who passed each on.
    unvouched: Vec<(Contact, Sealed)>,
    tapped: Time,
    /// When to go on with children that are behind.
    pour_at: Time,
    /// When a changed mural may next be sent to the children.
    repaint_at: Time,
    /// When the parent was last heard, and the usual gap.
    heard: Time,
    gap: Duration,
}

struct Child {
    contact: Contact,
    until: Time,
    mural: Option<Hash>,
    /// It has not been sent a mural yet.
    newcomer: bool,
    /// How far it has been sent the stream. `None` while it waits for a snapshot that we cannot give yet.
    sent: Option<Reach>,
    /// Until when a snapshot or a mural may still be on its way to it.
    served_until: Time,
}

impl Feeds {
    pub fn mirror(&self, cell: CellId) -> Option<&Mirror> {
        self.feeds.get(&cell)?.mirror.as_ref()
    }

    pub fn mural(&self, hash: Hash) -> Option<&Blob> {
        self.murals.iter().find(|(_, kept, _)| *kept == hash).map(|(.., contents)| contents)
    }

    pub fn children(&self) -> usize {
        self.feeds.values().map(|feed| feed.children.len()).sum()
    }

    pub fn cells(&self) -> Vec<CellId> {
        self.feeds.keys().copied().collect()
    }

    pub fn is_in_a_crowd(&self) -> bool {
        self.feeds.values().any(Feed::is_in_a_crowd)
    }

    /// Tells the coordinators of crowds if our uplink has changed, since they load their relays by it.
    pub fn report_uplink(&mut self, net: &mut Net, routes: &mut Routes) {
        let vitals = net.links.own_vitals();
        for feed in self.feeds.values_mut().filter(|feed| feed.is_in_a_crowd()) {
            if vitals.has_another_uplink_than(feed.told_kbit)
                && routes.petition(net, feed.cell, Petition::Gauged(vitals))
            {
                feed.told_kbit = vitals.uplink_kbit;
            }
        }
    }

    /// The player has moved on to `cell`.
    pub fn follow(&mut self, net: &mut Net, cell: CellId) {
        let left = self.followed.replace(cell).filter(|&left| left != cell);
        if let Some(feed) =
            left.and_then(|left| self.feeds.get_mut(&left)).filter(|feed| !feed.relay && feed.parent.is_some())
        {
            feed.until = net.now;
            self.wake = Some(net.now);
        }
    }

    /// Makes this peer the root of a cell's feed. `view` is as of `version`.
    pub fn host(
        &mut self,
        net: &mut Net,
        chunks: &mut Chunks,
        view: &View,
        version: Version,
        tick: Tick,
        epoch: Epoch,
    ) {
        let feed = self.feeds.entry(view.cell).or_insert_with(|| Feed::new(net, view.cell));
        feed.until = net.now + LEASE;
        if let Some(parent) = feed.parent.take() {
            net.send(&parent, Message::Feed(view.cell, FeedTalk::Untap));
        }
        if feed.mirror.as_ref().is_none_or(|mirror| mirror.version < version) {
            feed.mirror = Some(Mirror::new(view.clone(), version, tick, epoch));
            feed.pour_at = net.now;
            self.wake = Some(net.now);
            self.stirred = true;
        }
        self.wake.get_or_insert(net.now + LEASE / 3);
        self.mind_mural(net, chunks, view.cell);
    }

    /// Sends a committed batch down from the root. `view` is the one after it, if the batch is to be signed.
    pub fn publish(
        &mut self,
        net: &mut Net,
        chunks: &mut Chunks,
        cell: CellId,
        mut batch: Batch,
        view: Option<&View>,
    ) -> usize {
        batch.digest = view.map(|view| Batch::digest_of(&encode(view)));
        let sealed = seal(net, cell, &batch, view.is_some());
        let size = wire::encoded_len(&sealed);
        if let Some(feed) = self.feeds.get_mut(&cell) {
            feed.take(net, batch, sealed);
            self.wake = Some(self.wake.unwrap_or(Time::NEVER).min(feed.pour_at));
            self.stirred = true;
            self.mind_mural(net, chunks, cell);
        }
        size
    }

    /// Gives a new root the batches that led up to its view, oldest first, for children that have missed some.
    pub fn recall(&mut self, net: &Net, cell: CellId, epoch: Epoch, recent: VecDeque<Batch>) {
        let Some(mirror) = self.feeds.get_mut(&cell).and_then(|feed| feed.mirror.as_mut()) else { return };
        for mut batch in recent.into_iter().rev() {
            batch.epoch = epoch;
            let sealed = seal(net, cell, &batch, true);
            mirror.recall(batch, sealed);
        }
    }

    /// The parent that has been feeding us this cell.
    pub fn perch(&self, cell: CellId) -> Option<PeerId> {
        self.feeds.get(&cell).filter(|feed| feed.mirror.is_some())?.parent.map(|parent| parent.id)
    }

    /// `coordinator` has called us. Its batches may have come already, by way of our parent.
    pub fn recognise(&mut self, net: &mut Net, cell: CellId, epoch: Epoch, coordinator: PeerId) {
        let kept = self.kept_mural(cell);
        if let Some(feed) = self.feeds.get_mut(&cell) {
            feed.recognise(net, epoch, coordinator, kept);
            self.wake = Some(self.wake.unwrap_or(Time::NEVER).min(feed.due()));
            self.stirred = true;
        }
    }

    fn kept_mural(&self, cell: CellId) -> Option<Hash> {
        self.murals.iter().find(|(of, ..)| *of == cell).map(|&(_, hash, _)| hash)
    }

    /// Whether an assignment would make its sender the source of a cell's events, as only a voter may become.
    pub fn would_heed_anew(&self, cell: CellId, epoch: Epoch, sender: PeerId, expected: bool) -> bool {
        match self.feeds.get(&cell) {
            Some(feed) => feed.signers.front() != Some(&(epoch, sender)),
            None => expected || self.followed == Some(cell),
        }
    }

    /// `expected` says whether the player may be on the way into a cell that has no feed yet.
    pub fn on_talk(&mut self, net: &mut Net, from: Contact, cell: CellId, talk: FeedTalk, body: Blob, expected: bool) {
        let has_room = || self.feeds.values().filter(|feed| feed.parent.is_some()).count() < MAX_FEEDS;
        if matches!(talk, FeedTalk::Assign { .. }) && (self.followed == Some(cell) || expected && has_room()) {
            self.feeds.entry(cell).or_insert_with(|| Feed::new(net, cell));
        }
        let kept = self.kept_mural(cell);
        let Some(feed) = self.feeds.get_mut(&cell) else {
            if matches!(talk, FeedTalk::Batch(_)) {
                net.send(&from, Message::Feed(cell, FeedTalk::Untap));
            }
            return;
        };
        match talk {
            FeedTalk::Assign { epoch, parent, relay } => feed.on_assign(net, from, epoch, parent, relay, kept),
            FeedTalk::Tap { have, mural, relay } => feed.on_tap(net, from, have, mural, relay),
            FeedTalk::Renew => {
                feed.children
                    .iter_mut()
                    .filter(|child| child.contact.id == from.id)
                    .for_each(|child| child.until = net.now + LEASE);
            }
            FeedTalk::Untap => feed.children.retain(|child| child.contact.id != from.id),
            FeedTalk::Batch(sealed) => feed.on_batch(net, from, sealed, kept),
            FeedTalk::Snapshot { version, tick, view, proof } => {
                feed.on_snapshot(net, from, (version, tick), &view, proof)
            }
            FeedTalk::Mural if feed.is_fed_by(from.id) => self.keep_mural(cell, body),
            FeedTalk::Mural => {}
        }
        self.pass_on_mural(net, cell);
        self.stirred = true;
        let due = self.feeds.get(&cell).map_or(Time::NEVER, Feed::due);
        self.wake = Some(self.wake().min(due));
    }

    pub fn on_mural_read(&mut self, net: &mut Net, cell: CellId, contents: Blob) {
        self.keep_mural(cell, contents);
        self.pass_on_mural(net, cell);
        self.stirred = true;
    }

    fn keep_mural(&mut self, cell: CellId, contents: Blob) {
        // A short mural may overtake a long one, or the snapshot that names it. So the one on show stays too.
        let shown = self.mirror(cell).and_then(|mirror| mirror.view.mural).map(|mural| mural.hash);
        let hash = contents.name().hash;
        self.murals.retain(|&(of, kept, _)| of != cell || Some(kept) == shown && kept != hash);
        self.murals.push_front((cell, hash, contents));
        // Those of cells with a feed stay.
        let mut spare = 0;
        self.murals.retain(|(of, ..)| {
            spare += usize::from(!self.feeds.contains_key(of));
            self.feeds.contains_key(of) || spare <= MURALS_KEPT
        });
    }

    /// At the root, reads the mural from disk if it is not at hand.
    fn mind_mural(&mut self, net: &mut Net, chunks: &mut Chunks, cell: CellId) {
        match self.mirror(cell).and_then(|mirror| mirror.view.mural) {
            Some(mural) if self.mural(mural.hash).is_none() => _ = chunks.read(net, mural.hash, Reader::Mural(cell)),
            _ => self.pass_on_mural(net, cell),
        }
    }

    fn pass_on_mural(&mut self, net: &mut Net, cell: CellId) {
        let Some(feed) = self.feeds.get_mut(&cell).filter(|feed| !feed.children.is_empty()) else { return };
        let Some(hash) = feed.mirror.as_ref().and_then(|mirror| mirror.view.mural).map(|mural| mural.hash) else {
            return;
        };
        let Some((.., contents)) = self.murals.iter().find(|(_, kept, _)| *kept == hash) else { return };
        let may_repaint = net.now >= feed.repaint_at;
        let wants = |child: &&mut Child| child.mural != Some(hash) && (child.newcomer || may_repaint);
        for child in feed.children.iter_mut().filter(wants) {
            if !std::mem::take(&mut child.newcomer) {
                let kbit = u64::from(net.links.own_vitals().uplink_kbit).max(1000) * REPAINT_SHARE / 100;
                feed.repaint_at =
                    feed.repaint_at.max(net.now) + Duration::from_millis(contents.len() as u64 * 8 / kbit);
            }
            child.mural = Some(hash);
            net.send_with(&child.contact, Message::Feed(cell, FeedTalk::Mural), contents.clone());
        }
    }

    pub fn wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER)
    }

    pub fn tend(&mut self, net: &mut Net, routes: &mut Routes) {
        let now = net.now;
        self.feeds.retain(|&cell, feed| {
            feed.children.retain(|child| child.until > now);
            let kept = self.followed == Some(cell) || feed.until > now || !feed.children.is_empty();
            for parent in feed.parent.iter().chain(&feed.outgoing).filter(|_| !kept) {
                net.send(parent, Message::Feed(cell, FeedTalk::Untap));
            }
            kept
        });
        for feed in self.feeds.values_mut() {
            if now >= feed.pour_at {
                feed.pour(net, false);
            }
            let Some(parent) = feed.parent else { continue };
            if now >= feed.starves_at() {
                feed.heard = now;
                routes.petition(net, feed.cell, Petition::Starved(parent.id));
            }
            if now >= feed.tapped + LEASE / 3 {
                let wanted = feed.mirror.as_ref().and_then(|mirror| mirror.view.mural).map(|mural| mural.hash);
                let kept = wanted.filter(|wanted| self.murals.iter().any(|(_, kept, _)| kept == wanted));
                feed.renew(net, parent, kept == wanted, kept);
            }
        }
        let soonest = self.feeds.values().map(Feed::due).min();
        self.wake = soonest.map(|due| due.min(now + LEASE / 3));
    }
}

fn seal(net: &Net, cell: CellId, batch: &Batch, signed: bool) -> Sealed {
    let batch = encode(batch);
    Sealed { signature: signed.then(|| net.identity.sign(SIGNED_BATCH, &signed_form(net, cell, &batch))), batch }
}

fn signed_form(net: &Net, cell: CellId, batch: &Bytes) -> Bytes {
    encode(&(&net.world, cell, batch))
}

impl Feed {
    fn new(net: &Net, cell: CellId) -> Self {
        let now = net.now;
        Self {
            cell,
            mirror: None,
            parent: None,
            outgoing: None,
            relay: false,
            told_kbit: net.links.own_vitals().uplink_kbit,
            until: now + LEASE,
            signers: VecDeque::new(),
            children: Vec::new(),
            early: Vec::new(),
            unvouched: Vec::new(),
            tapped: now,
            pour_at: Time::NEVER,
            repaint_at: now,
            heard: now,
            gap: PATIENCE.1,
        }
    }

    fn is_in_a_crowd(&self) -> bool {
        self.parent.is_some()
            && self.mirror.as_ref().is_some_and(|mirror| mirror.view.present as usize >= NEEDS_RELAYS_SOON)
    }

    fn due(&self) -> Time {
        let renewal = if self.parent.is_some() { self.tapped + LEASE / 3 } else { Time::NEVER };
        self.starves_at().min(renewal).min(self.pour_at)
    }

    /// When to complain of a silent relay. A silent coordinator is the player's concern, not the feed's.
    fn starves_at(&self) -> Time {
        if self.parent.is_none_or(|parent| self.is_signer(parent.id)) {
            return Time::NEVER;
        }
        self.heard
            + (self.gap * 5).clamp(PATIENCE.0, PATIENCE.1)
            + if self.relay { Duration::ZERO } else { LEAF_PATIENCE }
    }

    fn is_signer(&self, peer: PeerId) -> bool {
        self.signers.front().is_some_and(|&(_, signer)| signer == peer)
    }

    fn is_fed_by(&self, peer: PeerId) -> bool {
        self.parent.iter().chain(&self.outgoing).any(|parent| parent.id == peer)
    }

    fn recognise(&mut self, net: &mut Net, epoch: Epoch, coordinator: PeerId, mural: Option<Hash>) {
        if self.signers.front().is_none_or(|&(latest, _)| latest < epoch) {
            self.signers.truncate(2);
            self.signers.push_front((epoch, coordinator));
            // The silence was not our parent's fault.
            self.heard = net.now;
            for (from, sealed) in std::mem::take(&mut self.unvouched) {
                self.on_batch(net, from, sealed, mural);
            }
        }
    }

    fn on_assign(
        &mut self,
        net: &mut Net,
        from: Contact,
        epoch: Epoch,
        parent: Contact,
        relay: bool,
        mural: Option<Hash>,
    ) {
        self.recognise(net, epoch, from.id, mural);
        if self.signers.front() != Some(&(epoch, from.id)) {
            return;
        }
        (self.relay, self.until) = (relay, net.now + LEASE);
        let former = std::mem::replace(&mut self.parent, Some(parent).filter(|parent| parent.id != net.me.id));
        if former.map(|former| former.id) != Some(parent.id) {
            if let Some(dropped) =
                std::mem::replace(&mut self.outgoing, former).filter(|dropped| dropped.id != parent.id)
            {
                net.send(&dropped, Message::Feed(self.cell, FeedTalk::Untap));
            }
            // The new parent needs a handshake and a round trip before it can be heard.
            self.heard = net.now + PATIENCE.1;
        } else if relay && net.now - self.heard < PATIENCE.0 {
            return;
        }
        self.tap(net, self.mirror.as_ref().map(|mirror| mirror.version), mural);
    }

    fn tap(&mut self, net: &mut Net, have: Option<Version>, mural: Option<Hash>) {
        if let Some(parent) = self.parent {
            self.tapped = net.now;
            net.send(&parent, Message::Feed(self.cell, FeedTalk::Tap { have, mural, relay: self.relay }));
        }
    }

    fn renew(&mut self, net: &mut Net, parent: Contact, has_mural: bool, mural: Option<Hash>) {
        if has_mural && self.mirror.is_some() && net.now - self.heard < LEASE / 3 {
            self.tapped = net.now;
            net.send(&parent, Message::Feed(self.cell, FeedTalk::Renew));
        } else {
            self.tap(net, self.mirror.as_ref().map(|mirror| mirror.version), mural);
        }
    }

    fn on_tap(&mut self, net: &mut Net, from: Contact, have: Option<Version>, mural: Option<Hash>, relay: bool) {
        let root = self.parent.is_none();
        let can_follow = |&(mirror, have): &(&Mirror, Version)| {
            mirror.since(have).is_some_and(|mut missed| root || missed.all(|recent| recent.sealed.signature.is_some()))
        };
        let sent = self.mirror.as_ref().zip(have).filter(can_follow).map(|(mirror, have)| (have, mirror.tick));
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
        let mural = earlier.filter(|_| net.now < served_until).map_or(mural, |earlier| earlier.mural);
        let child = Child { contact: from, until: net.now + LEASE, mural, newcomer, sent, served_until };
        self.children.insert(if relay { 0 } else { self.children.len() }, child);
        self.pour(net, false);
    }

    /// Sends the children what they lack, a batch each by turns, for as long as the uplink has room.
    fn pour(&mut self, net: &mut Net, twice: bool) {
        self.pour_at = Time::NEVER;
        let Some(mirror) = &self.mirror else { return };
        for child in &mut self.children {
            child.sent.take_if(|(version, _)| *version < mirror.oldest());
        }
        let next = |child: &Child| mirror.beyond(child.sent?);
        while self.children.iter().any(|child| next(child).is_some()) {
            if net.links.backlog(Class::Event) > MAX_EVENT_BACKLOG {
                self.pour_at = net.now + POUR_AGAIN;
                break;
            }
            for level in self.children.chunk_by_mut(|one, other| one.sent == other.sent) {
                let Some(recent) = next(&level[0]) else { continue };
                let batch = Message::Feed(self.cell, FeedTalk::Batch(recent.sealed.clone()));
                net.spread(level.iter().map(|child| &child.contact), &batch, twice);
                level.iter_mut().for_each(|child| child.sent = Some(recent.reach()));
            }
        }
        let can_show = self.parent.is_none() || mirror.proof().is_some();
        for child in self.children.iter_mut().filter(|child| can_show && child.sent.is_none()) {
            if net.links.backlog(Class::View) > MAX_VIEW_BACKLOG {
                return;
            }
            (child.sent, child.served_until) = (Some(mirror.reach()), net.now + SERVE_AGAIN);
            net.send(&child.contact, Message::Feed(self.cell, mirror.snapshot()));
        }
    }

    /// Decodes a batch that comes from the coordinator, or that a coordinator signed.
    fn open(&self, net: &Net, from: PeerId, sealed: &Sealed) -> Option<Batch> {
        let batch: Batch = decode(&sealed.batch).ok().filter(|batch: &Batch| batch.after.0 < u64::MAX / 2)?;
        let signer = self.signers.iter().find(|(epoch, _)| *epoch == batch.epoch).map(|&(_, signer)| signer);
        let signed = |(signer, signature): (PeerId, _)| {
            signer.signed(SIGNED_BATCH, &signed_form(net, self.cell, &sealed.batch), &signature)
        };
        (self.is_signer(from) || signer == Some(from) || signer.zip(sealed.signature).is_some_and(signed))
            .then_some(batch)
    }

    fn on_batch(&mut self, net: &mut Net, from: Contact, sealed: Sealed, mural: Option<Hash>) {
        if !self.is_fed_by(from.id) {
            return net.send(&from, Message::Feed(self.cell, FeedTalk::Untap));
        }
        let overdue = net.now >= self.tapped + TAP_AGAIN;
        let Some(batch) = self.open(net, from.id, &sealed) else {
            if self.unvouched.len() < MAX_EARLY && sealed.signature.is_some() {
                self.unvouched.push((from, sealed));
            }
            return;
        };
        if self.mirror.as_ref().is_none_or(|mirror| batch.after > mirror.version) {
            if self.early.len() == MAX_EARLY {
                self.early.remove(0);
            }
            self.early.push((batch, sealed));
            // A parent sends what we lack first, unless that is a snapshot on its way or cannot be checked.
            match &self.mirror {
                Some(mirror) if overdue => self.tap(net, Some(mirror.version).filter(|_| self.early.len() == 1), mural),
                Some(_) => {}
                None => self.hear(net, from.id),
            }
            return;
        }
        if self.mirror.as_ref().is_some_and(|mirror| mirror.is_next(&batch)) || self.outgoing.is_some() {
            self.hear(net, from.id);
        }
        self.take(net, batch, sealed);
        self.take_early(net);
    }

    fn hear(&mut self, net: &mut Net, from: PeerId) {
        if self.parent.is_some_and(|parent| parent.id == from) {
            self.gap = (self.gap * 3 + (net.now - self.heard)) / 4;
            self.heard = net.now;
            self.outgoing.take().inspect(|former| net.send(former, Message::Feed(self.cell, FeedTalk::Untap)));
        }
    }

    fn take(&mut self, net: &mut Net, batch: Batch, sealed: Sealed) {
        let Some(mirror) = self.mirror.as_mut().filter(|mirror| mirror.is_next(&batch)) else { return };
        let twice = batch.version() > batch.after && (mirror.view.present as usize) < QUIET_CELL;
        mirror.take(batch, sealed);
        mirror.forget_old(!self.children.is_empty());
        self.pour(net, twice);
    }

    fn take_early(&mut self, net: &mut Net) {
        self.early.sort_by_key(|(batch, _)| batch.after);
        for (batch, sealed) in std::mem::take(&mut self.early) {
            if self.mirror.as_ref().is_some_and(|mirror| batch.after <= mirror.version) {
                self.take(net, batch, sealed);
            } else {
                self.early.push((batch, sealed));
            }
        }
    }

    fn on_snapshot(
        &mut self,
        net: &mut Net,
        from: Contact,
        (version, tick): (Version, Tick),
        view: &[u8],
        proof: Option<Sealed>,
    ) {
        if !self.is_fed_by(from.id) || self.mirror.as_ref().is_some_and(|mirror| mirror.version >= version) {
            return;
        }
        let proves = |batch: &Batch| batch.version() == version && batch.digest == Some(Batch::digest_of(view));
        let proof = proof.and_then(|sealed| Some((self.open(net, from.id, &sealed).filter(proves)?, sealed)));
        let Some(view) = decode::<View>(view).ok().filter(|view| view.cell == self.cell) else { return };
        let (tick, epoch) = match (&proof, self.signers.front()) {
            (_, Some(&(epoch, signer))) if signer == from.id => (tick, epoch),
            (Some((batch, _)), _) => (batch.tick, batch.epoch),
            _ => return,
        };
        let mirror = self.mirror.insert(Mirror::new(view, version, tick, epoch));
        if let Some((batch, sealed)) = proof {
            mirror.take(batch, sealed);
        }
        self.hear(net, from.id);
        self.pour(net, false);
        self.take_early(net);
    }
}
