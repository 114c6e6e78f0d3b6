//! The whole world's figures, gathered when a client asks for them. While none does, nothing is sent and no timer runs.
//!
//! The question walks down a tree of key ranges, and sums come back up. The client's peer asks one peer in each sixteenth of the
//! keys. A peer that is asked for a range hands each of its Kademlia buckets there to one peer in that bucket, and asks its own
//! neighbours one by one. So each peer is counted once. A peer to which a session is open is always preferred.
//!
//! **Watchers share a walk.** A sum is kept for a while. A peer that is asked for a range in which it has lately been counted
//! passes the question to whoever counted it, and so on up to a peer that has the sum.
//!
//! **A liar spoils only its own range,** since no part may outweigh the next largest by much. But it can name any cell as
//! endangered or busy, and as frozen if that gets past the `checks`. Nothing in a peer acts on these figures.
//! `journal/overview.md` has the bounds and the rivals.

mod checks;
mod part;
mod range;

use std::time::Duration;

use overlay::{Key, LookupId};
use protocol::{Reply, Tag};
use wire::{CellId, Contact, PeerId, Time};

use self::checks::Checks;
use self::part::{Part, Stage, Sum};
pub(crate) use self::range::ONE_PEER;
use self::range::{Range, divide};
use crate::ClientId;
use crate::figures::{Figures, MAX_ACTIONS};
use crate::message::{Hint, Message, OverviewTalk, Walk};
use crate::net::Net;
use crate::routes::Routes;

/// A walk costs each peer some five packets. This keeps that to a tenth of a packet a second, and still shows a frozen cell in a minute.
const SUM_LASTS: Duration = Duration::from_secs(45);
/// The least time between two walks from one peer. It applies among a few, whom it asks itself, and if a part claims to be old.
const MIN_GAP: Duration = Duration::from_secs(2);
/// Within a client's own patience.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const MAX_ASKERS: usize = 256;
/// A part may have half as much again as the next largest, and this many peers more. Chance all but never goes beyond that.
const SPARE_PEERS: u32 = 20;

#[derive(Default)]
pub(crate) struct Overviews {
    /// Under way, one for each depth at most. That of depth zero is for this peer's clients.
    counts: Vec<Count>,
    kept: Vec<Kept>,
    clients: Vec<(ClientId, Tag, Time)>,
    counted_by: Option<Box<Parent>>,
    /// Those who answered this peer's last walk. They have the sums, or know who has.
    answerers: Vec<Contact>,
    /// Of the frozen cells in the world's sum.
    checks: Option<Box<Checks>>,
}

struct Count {
    depth: u8,
    walk: Option<Walk>,
    /// Its one part is the whole range, and has been put to this peer's parent.
    is_passed_up: bool,
    parts: Vec<Part>,
    askers: Vec<Contact>,
}

struct Kept {
    depth: u8,
    sum: Sum,
    until: Time,
}

struct Parent {
    contact: Contact,
    walk: Walk,
    until: Time,
}

impl Overviews {
    pub fn on_request(&mut self, net: &mut Net, client: ClientId, tag: Tag, within_ms: Option<u32>) {
        if self.clients.len() >= MAX_ASKERS {
            return net.reply(client, Reply::Error { tag: Some(tag), message: "too many wait for an overview".into() });
        }
        let wait = within_ms.map_or(LONGEST_WAIT, |ms| LONGEST_WAIT.min(Duration::from_millis(ms.into())));
        self.clients.push((client, tag, net.now + wait));
        if self.kept(net.now, 0).is_none() && self.checks.is_none() && self.counts.iter().all(|count| count.depth != 0)
        {
            let mut count = Count::new(net, 0, None);
            for part in count.parts.iter_mut().filter(|part| part.range.depth != ONE_PEER) {
                if let Some(&last) = self.answerers.iter().find(|it| part.range.has(Key::of_peer(it.id))) {
                    part.candidates.retain(|it| it.id != last.id);
                    part.candidates.push(last);
                }
            }
            self.counts.push(count);
        }
        self.tend(net);
    }

    pub fn on_talk(&mut self, net: &mut Net, from: Contact, talk: OverviewTalk) {
        let parts = self.counts.iter_mut().flat_map(|count| &mut count.parts);
        match talk {
            OverviewTalk::Count { depth, walk } => self.on_asked(net, from, depth, walk),
            OverviewTalk::Counting { depth } => {
                parts.filter(|part| part.awaits(from.id, depth)).for_each(|part| part.on_counting(net))
            }
            OverviewTalk::Sum { depth, age_ms, figures } => {
                let sum =
                    Sum { figures, expires: net.now + SUM_LASTS.saturating_sub(Duration::from_millis(age_ms.into())) };
                parts.filter(|part| part.awaits(from.id, depth)).for_each(|part| part.on_sum(net, from, sum.clone()))
            }
        }
        self.tend(net);
    }

    pub fn on_found(&mut self, net: &mut Net, lookup: LookupId, closest: &[Contact]) {
        self.counts.iter_mut().flat_map(|count| &mut count.parts).for_each(|part| part.on_found(net, lookup, closest));
        self.tend(net);
    }

    pub fn check_frozen_cells(&mut self, net: &mut Net, routes: &mut Routes) {
        self.checks.iter_mut().for_each(|checks| checks.tend(net, routes));
    }

    pub fn on_audit(&mut self, net: &mut Net, routes: &Routes, from: PeerId, cell: CellId, serial: Tag) {
        self.checks.iter_mut().for_each(|checks| checks.on_audit(net, routes, from, cell, serial));
    }

    pub fn on_hint(&mut self, net: &Net, routes: &Routes, from: PeerId, cell: CellId, hint: &Hint) {
        if self.checks.as_mut().is_some_and(|it| routes.is_voter(net, cell, from) && it.on_hint(from, cell, hint))
            && let Some(world) = self.kept.iter_mut().find(|kept| kept.depth == 0)
        {
            world.sum.figures.frozen.named.remove(&cell);
        }
    }

    /// The caller answers for [`ONE_PEER`].
    fn on_asked(&mut self, net: &mut Net, from: Contact, depth: u8, walk: Option<Walk>) {
        // Only a peer within a range may come to speak for it.
        let walk = walk.filter(|it| it.depth <= depth && Range::around(net.me.id, it.depth).has(Key::of_peer(from.id)));
        self.counted_by.take_if(|parent| net.now >= parent.until);
        // Where walks overlap all keep to the latest, so that parents never form a circle.
        if let Some(walk) = walk.filter(|&walk| from.id != net.me.id && self.counted_by.iter().all(|it| it.walk < walk))
        {
            self.counted_by = Some(Box::new(Parent { contact: from, walk, until: net.now + 2 * SUM_LASTS }));
        }
        // A newcomer's table would leave most of the range out. Its silence has another peer asked.
        if !(1..ONE_PEER).contains(&depth) || net.overlay.is_new_among_many() {
            return;
        }
        if let Some(sum) = self.kept(net.now, depth) {
            return net.send(&from, sum.message(net.now, depth));
        }
        if self.counts.iter().all(|count| count.depth != depth) {
            let parent = self.counted_by.as_ref().filter(|it| it.walk.depth == depth && it.contact.id != from.id);
            self.counts.push(match parent {
                Some(parent) => Count::passed_up(net, depth, parent.contact),
                None => Count::new(net, depth, walk),
            });
        }
        if let Some(count) = self.counts.iter_mut().find(|it| it.depth == depth && it.askers.len() < MAX_ASKERS) {
            count.askers.retain(|asker| asker.id != from.id);
            count.askers.push(from);
            net.send(&from, Message::Overview(OverviewTalk::Counting { depth }));
        }
    }

    fn kept(&self, now: Time, depth: u8) -> Option<&Sum> {
        self.kept.iter().find(|kept| kept.depth == depth && now < kept.until).map(|kept| &kept.sum)
    }

    pub fn wake(&self) -> Time {
        self.counts
            .iter()
            .map(Count::wake)
            .chain(self.clients.iter().map(|&(.., due)| due))
            .chain(self.checks.iter().map(|checks| checks.wake))
            .fold(Time::NEVER, Time::min)
    }

    /// The world's sum stays a little longer, for the frozen cells that the next has yet to reach.
    pub fn forget_old_sums(&mut self, now: Time) {
        self.kept.retain(|kept| now < kept.until || kept.depth == 0 && now < kept.until + SUM_LASTS);
    }

    pub fn tend(&mut self, net: &mut Net) {
        let now = net.now;
        self.counts.iter_mut().for_each(|count| count.tend(net));
        for count in self.counts.extract_if(.., |count| count.wake() == Time::NEVER) {
            let (depth, sum) = (count.depth, count.sum(net));
            count.askers.iter().for_each(|asker| net.send(asker, sum.message(now, depth)));
            let is_among_a_few = depth == 0 && count.parts.iter().all(|part| part.range.depth == ONE_PEER);
            let until = if is_among_a_few { now + MIN_GAP } else { sum.expires.max(now + MIN_GAP) };
            if depth == 0 {
                self.answerers = count.answers().map(|(from, _)| *from).collect();
                let frozen = Vec::from_iter(sum.figures.frozen.named.iter().copied());
                self.checks = (!frozen.is_empty()).then(|| Box::new(Checks::new(net, frozen)));
            }
            self.kept.retain(|kept| kept.depth != depth);
            self.kept.push(Kept { depth, sum, until });
        }
        self.checks.take_if(|checks| checks.are_over(now));
        self.answer_clients(net);
    }

    /// One that can wait no longer gets what there is of the next sum.
    fn answer_clients(&mut self, net: &mut Net) {
        let (now, under_way) = (net.now, self.counts.iter().find(|count| count.depth == 0));
        let is_ready = under_way.is_none() && self.checks.is_none();
        for (client, tag, _) in self.clients.extract_if(.., |(.., due)| is_ready || now >= *due) {
            let last = self.kept.iter().find(|kept| kept.depth == 0).map(|kept| &kept.sum);
            let so_far = under_way.map(|count| count.sum(net).with_frozen_cells_of(last));
            if let Some(sum) = so_far.as_ref().or(last) {
                net.reply(client, Reply::Overview { tag, overview: Box::new(sum.figures.overview(sum.age(now))) });
            }
        }
    }
}

impl Count {
    fn new(net: &Net, depth: u8, walk: Option<Walk>) -> Self {
        let walk = walk.or((depth > 0).then(|| Walk { began: net.date().as_micros() as u64, depth }));
        let parts = divide(net, depth).into_iter().map(|(range, known)| Part::new(net.now, range, known)).collect();
        Self { depth, walk, is_passed_up: false, parts, askers: Vec::new() }
    }

    fn passed_up(net: &mut Net, depth: u8, parent: Contact) -> Self {
        let mut whole = Part::new(net.now, Range::around(net.me.id, depth), vec![parent]);
        whole.tend(net, None);
        Self { depth, walk: None, is_passed_up: true, parts: vec![whole], askers: Vec::new() }
    }

    fn wake(&self) -> Time {
        self.parts.iter().map(Part::wake).fold(Time::NEVER, Time::min)
    }

    fn tend(&mut self, net: &mut Net) {
        // The parent has gone, so this peer counts for itself.
        if self.is_passed_up && net.now >= self.wake() {
            *self = Self { askers: std::mem::take(&mut self.askers), ..Self::new(net, self.depth, None) };
        }
        self.parts.iter_mut().for_each(|part| part.tend(net, self.walk));
    }

    fn answers(&self) -> impl Iterator<Item = (&Contact, &Sum)> {
        self.parts
            .iter()
            .filter_map(|it| if let Stage::Answered(from, sum) = &it.stage { Some((from, sum)) } else { None })
    }

    fn sum(&self, net: &Net) -> Sum {
        let mut total = Sum { figures: Box::default(), expires: net.now + SUM_LASTS };
        let limits = self.limit(Figures::peers, SPARE_PEERS).zip(self.limit(Figures::most_actions, 2 * MAX_ACTIONS));
        for part in &self.parts {
            let Stage::Answered(_, Sum { figures, expires }) = &part.stage else {
                total.figures.missed = total.figures.missed.saturating_add(part.range.span());
                continue;
            };
            let mut figures = figures.clone();
            limits.into_iter().for_each(|(peers, actions)| figures.limit(peers, actions));
            total.figures.add(&figures, &net.world);
            total.expires = total.expires.min(*expires);
        }
        // Silence shows nothing to a peer that is shut out, or cut off from many.
        if !net.lineages.is_admitted(net.me.id) || net.overlay.is_empty() && !net.is_tiny_world() {
            total.figures.missed = u64::MAX;
        }
        if self.depth == 0 {
            total.figures.account_for_parents(&net.world);
            total.figures.count_absent_cells_as_frozen();
        }
        total
    }

    /// The most that one of the world's parts is believed to have. Only those are all of one size.
    fn limit(&self, size: impl Fn(&Figures) -> u32, spare: u32) -> Option<u32> {
        let mut sizes = Vec::from_iter(self.answers().map(|(_, sum)| size(&sum.figures)));
        sizes.sort_unstable();
        let second = sizes.into_iter().nth_back(1).filter(|_| self.depth == 0)?;
        Some(second.saturating_add(second / 2 + spare))
    }
}

impl Sum {
    /// A part of the world cannot show that they have resumed.
    fn with_frozen_cells_of(mut self, last: Option<&Self>) -> Self {
        if let Some(last) = last.filter(|it| self.figures.missed > 0 && !it.figures.frozen.named.is_empty()) {
            self.figures.frozen.named.extend(&last.figures.frozen.named);
            self.expires = self.expires.min(last.expires);
        }
        self
    }

    fn age(&self, now: Time) -> Duration {
        now + SUM_LASTS - self.expires
    }

    fn message(&self, now: Time, depth: u8) -> Message {
        let age_ms = self.age(now).as_millis().min(u16::MAX.into()) as u16;
        sum_message(depth, age_ms, self.figures.clone())
    }
}

pub(crate) fn sum_message(depth: u8, age_ms: u16, mut figures: Box<Figures>) -> Message {
    figures.shorten();
    Message::Overview(OverviewTalk::Sum { depth, age_ms, figures })
}
