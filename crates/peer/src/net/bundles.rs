//! Carrying the upkeep of all the idle cells that two peers share, and telling how much more of it may begin.
//!
//! Such messages gather in one *lane* for each partner, and leave in [`Bundle`]s with what the game leaves of the uplink.
//! The receiver says [`Done`](Item::Done) once it has read a bundle and written what came of it, behind its answers. So that
//! word waits for both lines, the receiver's processor and its disk, just as the answers do.
//!
//! Until then the bundle's bytes are *owed*. No job [begins](Bundles::has_credit) while one of its members owes more than its
//! *credit*, or all partners together owe more than our own line carries in a moment. Credit is at most what the receiver has
//! granted. Within that it grows while `Done` comes soon and shrinks while it is late, since a short question may have a long answer.
//!
//! Answers need no credit, so nothing can deadlock. A partner that says nothing for long is passed over.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use link::{Class, Condition, Health, Links};
use wire::{Blob, CellId, Contact, PeerId, Time, encode, encoded_len};

use crate::message::{Bundle, Item, Message};

/// It yields to the game and to lookups, and does not count as the load by which duties are given out.
pub(super) const CLASS: Class = Class::View;
/// So much of the uplink may be owed: a round trip and two syncs, and enough of a queue to keep the line busy.
const WINDOW: Duration = Duration::from_millis(300);
/// A `Done` that takes longer, beside the partner's slowness, has waited in a queue.
const ON_TIME: Duration = Duration::from_millis(400);
/// A packet's worth of jobs may always be under way, however many answers are. Less would only make the packets emptier.
const LEAST_CREDIT: usize = WORTH_A_PACKET;
const FIRST_CREDIT: usize = 2 << 10;
/// Past this, processors are the limit.
const MOST_CREDIT: usize = 256 << 10;
/// What a member may owe beyond its credit, if the job is urgent and can do without it.
const OVERDRAFT: usize = 64 << 10;
/// The link is handed only so much ahead, since a player's view would wait behind it.
const HANDED_AHEAD: Duration = Duration::from_millis(30);
const BUNDLE_BYTES: usize = 3 << 10;
/// While a bundle is unanswered, the next waits until it would fill a packet. A busy receiver thus gets fewer and fuller ones.
const WORTH_A_PACKET: usize = 1000;
/// Counted from when a bundle has left: for a partner that sends nothing, and for one that does.
const CREDIT_EXPIRES: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(15));
/// A partner shares in our credit for so long after its last bundle, and its last delay counts for so long.
const RECENT: Duration = Duration::from_secs(2);
/// Of all lanes together. A message beyond it is lost, and repeated by whoever needs it.
const MAX_QUEUED: usize = 8 << 20;
/// Only a disk that has stopped leaves so many bundles unanswered.
const MAX_UNWRITTEN: usize = 1 << 14;

/// How the replica that is being driven, or the message that is being answered, is to speak.
#[derive(Clone, Copy, Default)]
pub(crate) struct Manner {
    pub is_bundled: bool,
    /// It only answers, and finishes what is under way. All else waits in the [queue](crate::host).
    pub begins_nothing: bool,
    /// Its peer has many cells. So even if it is prompt, learners that are far behind get bundles, since no commit waits for them.
    pub is_one_of_many: bool,
}

#[derive(Default)]
pub(crate) struct Bundles {
    pub manner: Manner,
    lanes: BTreeMap<PeerId, Lane>,
    serial: u64,
    /// The lanes send in a round.
    last_served: Option<PeerId>,
    /// What counts only once the disk has caught up, each with the batch that it waits for, when that is known.
    unwritten: VecDeque<(Option<u64>, PeerId, Unwritten)>,
    /// How much longer an exchange has lately taken by bundle. Every timeout of a bundled replica grows by it.
    delay: Duration,
    wake: Option<Time>,
}

struct Lane {
    to: Contact,
    queue: VecDeque<Queued>,
    queued_bytes: usize,
    sent: VecDeque<Sent>,
    /// Of messages that are queued, sent, or expected once the disk has written.
    owed: usize,
    /// The part of that which jobs have begun, and which has yet to leave or be answered.
    begun: usize,
    credit: usize,
    /// Its credit has expired, and it has not spoken since.
    is_silent: bool,
    /// When its last bundle came, and the last that had messages.
    spoke_at: Time,
    heard_at: Option<Time>,
    /// By that bundle, it has urgent jobs waiting.
    is_busy: bool,
    /// How long its last `Done` took, and when that came.
    took: (Duration, Time),
}

struct Queued {
    item: Item,
    /// In case somebody comes to wait for its cell, or the item is a brief that turns out to be unclear.
    whole: Option<Box<Message>>,
    bytes: usize,
    is_of_a_job: bool,
    since: Time,
}

struct Sent {
    serial: u64,
    bytes: usize,
    /// Those of them that jobs have begun.
    begun: usize,
    /// When its first item was queued.
    since: Time,
    left_at: Time,
    briefs: Vec<(usize, Box<Message>)>,
}

enum Unwritten {
    /// We have read this bundle of theirs.
    Read(u64),
    /// They have answered so many bytes, or a job has yet to send about so many. Its next step may be waiting for the disk.
    Owed { bytes: usize, begun: usize },
}

impl Lane {
    fn new(to: Contact) -> Self {
        let (queue, queued_bytes, sent, owed, is_silent, spoke_at, heard_at, is_busy, took) = Default::default();
        Self {
            to,
            queue,
            queued_bytes,
            sent,
            owed,
            begun: 0,
            credit: FIRST_CREDIT,
            is_silent,
            spoke_at,
            heard_at,
            is_busy,
            took,
        }
    }

    fn settle(&mut self, bytes: usize, begun: usize) {
        (self.owed, self.begun) = (self.owed - bytes, self.begun - begun);
    }

    fn is_busy(&self, now: Time) -> bool {
        self.is_busy && now - self.spoke_at < RECENT
    }

    fn is_ready(&self) -> bool {
        let has_receipt = || self.queue.iter().any(|it| !it.item.is_message());
        !self.queue.is_empty()
            && (self.sent.is_empty() || self.is_silent || self.queued_bytes >= WORTH_A_PACKET || has_receipt())
    }

    fn push(&mut self, now: Time, item: Item, whole: Option<Box<Message>>, is_of_a_job: bool) {
        let bytes = encoded_len(&item);
        self.begun += if is_of_a_job { bytes } else { 0 };
        self.queued_bytes += bytes;
        self.owed += if item.is_message() { bytes } else { 0 };
        self.queue.push_back(Queued { item, whole, bytes, is_of_a_job, since: now });
    }

    fn seal(&mut self, now: Time, serial: u64, is_busy: bool) -> Bundle {
        let mut sent = Sent { serial, bytes: 0, begun: 0, since: now, left_at: now, briefs: Vec::new() };
        let (mut items, mut length) = (Vec::new(), 0);
        while let Some(Queued { item, whole, bytes, is_of_a_job, since }) =
            self.queue.pop_front_if(|_| length < BUNDLE_BYTES)
        {
            length += bytes;
            sent.begun += if is_of_a_job { bytes } else { 0 };
            if item.is_message() {
                (sent.bytes, sent.since) = (sent.bytes + bytes, sent.since.min(since));
            }
            if let (Item::Brief(..), Some(whole)) = (&item, whole) {
                sent.briefs.push((items.len(), whole));
            }
            items.push(item);
        }
        self.queued_bytes -= length;
        if sent.bytes > 0 {
            self.sent.push_back(sent);
        }
        Bundle { serial, is_busy, items }
    }

    fn is_heeded(&self, links: &Links) -> bool {
        let (health, condition) = links.state(self.to.id);
        !self.is_silent && health != Health::Down && condition != Condition::Sick
    }

    fn delay(&self, now: Time) -> Duration {
        let oldest = self.sent.front().map(|it| it.since).or(self.queue.front().map(|it| it.since));
        let lately = if now - self.took.1 < RECENT { self.took.0 } else { Duration::ZERO };
        oldest.map_or(Duration::ZERO, |since| now - since).max(lately)
    }

    fn is_sending_to_us(&self, now: Time) -> bool {
        self.heard_at.is_some_and(|at| now - at < RECENT)
    }
}

impl Bundles {
    fn lane(&mut self, to: &Contact) -> &mut Lane {
        let lane = self.lanes.entry(to.id).or_insert_with(|| Lane::new(*to));
        lane.to = *to;
        lane
    }

    pub(super) fn push(&mut self, now: Time, to: &Contact, item: Item, whole: Option<Box<Message>>) {
        let (lanes, is_of_a_job) = (self.lanes.len().max(1), item.is_message() && !self.manner.begins_nothing);
        let lane = self.lane(to);
        if lane.queued_bytes < MAX_QUEUED / lanes {
            lane.push(now, item, whole, is_of_a_job);
        }
    }

    /// A job will send about so much once the disk has written.
    pub fn expect(&mut self, to: &Contact, bytes: usize) {
        let lane = self.lane(to);
        (lane.owed, lane.begun) = (lane.owed + bytes, lane.begun + bytes);
        self.unwritten.push_back((None, to.id, Unwritten::Owed { bytes, begun: bytes }));
    }

    pub fn note_read(&mut self, now: Time, from: &Contact, serial: u64, unclear: Vec<Item>) {
        for item in unclear {
            self.push(now, from, item, None);
        }
        self.lane(from).heard_at = Some(now);
        if self.unwritten.len() < MAX_UNWRITTEN {
            self.unwritten.push_back((None, from.id, Unwritten::Read(serial)));
        }
    }

    pub fn on_unclear(&mut self, now: Time, from: PeerId, serial: u64, place: usize) {
        if let Some(lane) = self.lanes.get_mut(&from)
            && let Some(sent) = lane.sent.iter_mut().find(|it| it.serial == serial)
            && let Some(at) = sent.briefs.iter().position(|it| it.0 == place)
        {
            let (_, whole) = sent.briefs.swap_remove(at);
            lane.push(now, Item::Whole(encode(&*whole)), Some(whole), false);
        }
    }

    pub fn on_bundle(&mut self, now: Time, from: &Contact, is_busy: bool) {
        let lane = self.lane(from);
        (lane.spoke_at, lane.is_busy) = (now, is_busy);
    }

    pub fn on_done(&mut self, now: Time, from: PeerId, serial: u64, granted: u32, slowness: Duration) {
        let Some(lane) = self.lanes.get_mut(&from) else { return };
        let (mut credit, most_gain) = (lane.credit as f32, if 2 * lane.owed >= lane.credit { 1.0 } else { 0.0 });
        while let Some(sent) = lane.sent.pop_front_if(|it| it.serial <= serial) {
            lane.took = (now - sent.since, now);
            let earliness = 1.0 - (now - sent.left_at).saturating_sub(slowness).div_duration_f32(ON_TIME);
            credit += sent.bytes as f32 * earliness.clamp(-0.5, most_gain);
            self.unwritten.push_back((None, from, Unwritten::Owed { bytes: sent.bytes, begun: sent.begun }));
        }
        lane.credit = (credit as usize).min(granted as usize).clamp(LEAST_CREDIT, MOST_CREDIT);
        lane.is_silent = false;
        tracing::trace!(?from, lane.credit, granted, lane.owed, took = ?lane.took.0, "credit");
    }

    /// Whatever it was sent is lost.
    pub fn on_reset(&mut self, peer: PeerId) {
        if let Some(lane) = self.lanes.get_mut(&peer) {
            while let Some(sent) = lane.sent.pop_front() {
                lane.settle(sent.bytes, sent.begun);
            }
            lane.is_silent = false;
        }
    }

    /// Call it once the replicas have been driven. All their writes are in the batches up to `latest`.
    pub fn follow_disk(&mut self, now: Time, window: usize, latest: u64, durable: u64) {
        for (batch, ..) in self.unwritten.iter_mut().rev().take_while(|it| it.0.is_none()) {
            *batch = Some(latest);
        }
        while let Some((_, peer, unwritten)) = self.unwritten.pop_front_if(|it| it.0 <= Some(durable)) {
            let senders = self.lanes.values().filter(|it| it.is_sending_to_us(now)).count();
            let Some(lane) = self.lanes.get_mut(&peer) else { continue };
            match unwritten {
                Unwritten::Owed { bytes, begun } => lane.settle(bytes, begun),
                Unwritten::Read(serial) => {
                    let superseded = lane.queue.pop_back_if(|it| matches!(it.item, Item::Done { .. }));
                    lane.queued_bytes -= superseded.map_or(0, |it| it.bytes);
                    lane.push(now, Item::Done { serial, credit: (window / senders.max(1)) as u32 }, None, false);
                }
            }
        }
    }

    /// Whether our own line can take another job.
    pub fn has_room(&self, now: Time, links: &Links, window: usize) -> bool {
        // What a slow partner has yet to read has left our line.
        let on_our_line = |lane: &Lane| match lane.sent.front() {
            Some(oldest) if now - oldest.left_at >= RECENT => lane.queued_bytes,
            _ => lane.owed.min(lane.credit).max(lane.queued_bytes),
        };
        let heeded = || self.lanes.values().filter(|it| it.is_heeded(links));
        heeded().map(on_our_line).sum::<usize>() < window || heeded().all(|it| it.begun < LEAST_CREDIT)
    }

    /// Whether long answers, such as snapshots, have piled up for our own line. Even a packet's worth of jobs may call for many more.
    pub fn is_flooded(&self, links: &Links, window: usize) -> bool {
        self.lanes.values().filter(|it| it.is_heeded(links)).map(|it| it.queued_bytes).sum::<usize>() > 2 * window
    }

    /// Whether all of `members` can, or all but one if the job `can_spare_one`.
    pub fn has_credit(
        &self,
        now: Time,
        links: &Links,
        members: impl Iterator<Item = PeerId>,
        can_spare_one: bool,
    ) -> bool {
        let lanes = members.filter_map(|it| self.lanes.get(&it));
        // One that is short of processor time must finish what it has, and even a packet's worth from each partner would stop it.
        let is_full =
            |it: &Lane| it.is_busy(now) && !links.is_starved(now) && !links.starvation_with(now, it.to.id).is_zero();
        let mut overdrawn =
            lanes.filter(|it| (it.owed >= it.credit && it.begun >= LEAST_CREDIT || is_full(it)) && it.is_heeded(links));
        overdrawn.next().is_none_or(|it| can_spare_one && it.owed < it.credit + OVERDRAFT && overdrawn.next().is_none())
    }

    /// Whether a partner has urgent jobs waiting, which need our line too.
    pub fn is_any_partner_busy(&self, now: Time) -> bool {
        self.lanes.values().any(|it| it.is_busy(now))
    }

    /// Hands the link as many bundles as it can soon send. This peer `is_busy` if it has urgent jobs waiting.
    pub fn send(&mut self, now: Time, links: &mut Links, is_busy: bool) {
        self.wake = None;
        if self.lanes.is_empty() {
            self.delay = Duration::ZERO;
            return;
        }
        let mut room = bytes_in(links, HANDED_AHEAD).max(BUNDLE_BYTES).saturating_sub(links.backlog(CLASS));
        // Behind a long view, one bundle at a time takes its place in the line.
        if room == 0 && self.lanes.values().all(|it| it.sent.is_empty()) {
            room = 1;
        }
        while let Some(peer) = self.next_to_send() {
            if room == 0 {
                self.wake = Some(now + HANDED_AHEAD / 3);
                break;
            }
            (self.serial, self.last_served) = (self.serial + 1, Some(peer));
            let lane = self.lanes.get_mut(&peer).expect("it has just been found");
            let head = encode(&Message::Bundle(lane.seal(now, self.serial, is_busy)));
            room = room.saturating_sub(head.len());
            links.send(now, &lane.to, CLASS, head, Blob::default());
        }
        let heeded = self.lanes.values().filter(|it| it.is_heeded(links));
        self.delay = heeded.map(|it| it.delay(now)).max().unwrap_or_default().min(CREDIT_EXPIRES.0);
    }

    fn next_to_send(&self) -> Option<PeerId> {
        let waiting = || self.lanes.iter().filter(|(_, lane)| lane.is_ready()).map(|(&peer, _)| peer);
        waiting().find(|&peer| Some(peer) > self.last_served).or_else(|| waiting().next())
    }

    /// For each round of chores.
    pub fn expire(&mut self, now: Time, links: &Links) {
        for lane in self.lanes.values_mut() {
            let is_mute = now - lane.spoke_at >= CREDIT_EXPIRES.0 + links.lateness(now, lane.to.id);
            let patience = if is_mute { CREDIT_EXPIRES.0 } else { CREDIT_EXPIRES.1 };
            while let Some(sent) = lane.sent.pop_front_if(|it| now - it.left_at >= patience) {
                lane.settle(sent.bytes, sent.begun);
                (lane.is_silent, lane.took.1) = (true, now);
            }
        }
        let is_in_use =
            |it: &Lane| it.owed > 0 || !it.queue.is_empty() || it.is_sending_to_us(now) || now - it.took.1 < RECENT;
        self.lanes.retain(|peer, lane| is_in_use(lane) || self.unwritten.iter().any(|it| it.1 == *peer));
    }

    /// What the lanes add to an exchange of the replica that is being driven.
    pub fn delay(&self) -> Duration {
        if self.manner.is_bundled { self.delay } else { Duration::ZERO }
    }

    pub fn wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER)
    }
}

fn bytes_in(links: &Links, span: Duration) -> usize {
    links.cautious_kbit() as usize * span.as_millis() as usize / 8
}

impl super::Net {
    /// How many bytes all partners together may owe, and how many they may have us owe.
    pub fn upkeep_window(&self) -> usize {
        bytes_in(&self.links, WINDOW + self.slowness()).clamp(2 * FIRST_CREDIT, MOST_CREDIT)
    }

    /// Somebody has come to wait for `cell`, so what it has queued for its voters leaves at once. Its next messages would be of no use without those.
    pub fn unbundle(&mut self, cell: CellId, config: &group::Configuration) {
        let mut messages = Vec::new();
        for voter in config.voters() {
            let Some(lane) = self.bundles.lanes.get_mut(&voter.contact.id) else { continue };
            for queued in std::mem::take(&mut lane.queue) {
                match queued.whole {
                    Some(message) if message.upkeep_of() == Some(cell) => {
                        lane.queued_bytes -= queued.bytes;
                        lane.settle(queued.bytes, if queued.is_of_a_job { queued.bytes } else { 0 });
                        messages.push((lane.to, *message));
                    }
                    _ => lane.queue.push_back(queued),
                }
            }
        }
        for (to, message) in messages {
            self.send(&to, message);
        }
    }

    /// Sends a message of `group`'s in a bundle, and as a brief if it can be one.
    pub fn bundle(&mut self, to: &Contact, cell: CellId, group: &group::Group, message: group::Message) {
        let Some(brief) = group.abbreviate(&message) else { return self.send(to, Message::Group(cell, message)) };
        tracing::trace!(to = ?to.id, %cell, ?message, "send");
        self.sent += 1;
        self.bundles.push(
            self.now,
            to,
            Item::Brief(cell, Box::new(brief)),
            Some(Box::new(Message::Group(cell, message))),
        );
    }
}
