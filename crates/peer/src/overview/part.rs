//! Getting the figures of one range from some peer in it.

use std::time::Duration;

use overlay::{Key, LookupId};
use wire::{Contact, PeerId, Time};

use super::range::{ONE_PEER, Range};
use crate::figures::{Figures, MAX_ACTIONS};
use crate::message::{Message, OverviewTalk, Walk};
use crate::net::Net;

/// A handshake and a round trip. After that another peer is asked as well.
const ASK_NEXT: Duration = Duration::from_millis(1200);
const MAX_TRIES: u8 = 6;
/// A peer that is asked for its own figures, and is silent for this long, is taken to be offline.
const OFFLINE_AFTER: Duration = Duration::from_millis(2500);

/// How long a peer that has begun to count may take. It is less at each depth, so that a loss far down costs only its own range.
fn patience(depth: u8) -> Duration {
    Duration::from_secs(22u8.saturating_sub(depth).max(4).into())
}

#[derive(Clone)]
pub(super) struct Sum {
    pub figures: Box<Figures>,
    /// When its oldest part will be too old to pass on.
    pub expires: Time,
}

pub(super) struct Part {
    pub range: Range,
    /// The next to ask is last.
    pub candidates: Vec<Contact>,
    asked: Vec<PeerId>,
    tries: u8,
    lookup: Option<LookupId>,
    pub stage: Stage,
}

pub(super) enum Stage {
    /// When to ask the next.
    Asking(Time),
    /// When to give up.
    Waiting(Time),
    Answered(Contact, Sum),
    Silent,
}

impl Part {
    pub fn new(now: Time, range: Range, candidates: Vec<Contact>) -> Self {
        Self { range, candidates, asked: Vec::new(), tries: 0, lookup: None, stage: Stage::Asking(now) }
    }

    pub fn wake(&self) -> Time {
        if let Stage::Asking(at) | Stage::Waiting(at) = self.stage { at } else { Time::NEVER }
    }

    pub fn tend(&mut self, net: &mut Net, walk: Option<Walk>) {
        match self.stage {
            _ if net.now < self.wake() => {}
            Stage::Asking(_) if self.tries < MAX_TRIES => self.ask_next(net, walk),
            _ => self.move_to(net, Stage::Silent),
        }
    }

    fn ask_next(&mut self, net: &mut Net, walk: Option<Walk>) {
        let Range { key, depth } = self.range;
        let next = self.candidates.pop().or_else(|| {
            let lookup = *self.lookup.get_or_insert_with(|| net.look_up(crate::net::Quest::Range(key)));
            net.overlay.leads(lookup).into_iter().find(|lead| self.is_new(lead.id))
        });
        if let Some(next) = next {
            self.asked.push(next.id);
            net.send(&next, Message::Overview(OverviewTalk::Count { depth, walk }));
        }
        self.tries += 1;
        self.stage =
            if depth == ONE_PEER { Stage::Waiting(net.now + OFFLINE_AFTER) } else { Stage::Asking(net.now + ASK_NEXT) };
    }

    fn is_new(&self, peer: PeerId) -> bool {
        self.range.has(Key::of_peer(peer)) && !self.asked.contains(&peer)
    }

    pub fn on_found(&mut self, net: &mut Net, lookup: LookupId, closest: &[Contact]) {
        if self.lookup != Some(lookup) {
            return;
        }
        self.candidates = closest.iter().rev().filter(|it| self.is_new(it.id)).copied().collect();
        // If the closest peers lie outside it, nobody is there.
        if closest.first().is_some_and(|it| !self.range.has(Key::of_peer(it.id))) {
            self.move_to(net, Stage::Answered(net.me, Sum { figures: Box::default(), expires: Time::NEVER }));
        }
    }

    pub fn awaits(&self, from: PeerId, depth: u8) -> bool {
        self.wake() != Time::NEVER && depth == self.range.depth && self.asked.contains(&from)
    }

    pub fn on_counting(&mut self, net: &mut Net) {
        if let Stage::Asking(_) = self.stage {
            self.move_to(net, Stage::Waiting(net.now + patience(self.range.depth)));
        }
    }

    pub fn on_sum(&mut self, net: &mut Net, from: Contact, mut sum: Sum) {
        sum.figures.missed = sum.figures.missed.min(self.range.span());
        if self.range.depth == ONE_PEER {
            sum.figures.limit(1, MAX_ACTIONS);
        }
        self.move_to(net, Stage::Answered(from, sum));
    }

    fn move_to(&mut self, net: &mut Net, stage: Stage) {
        self.lookup.take().into_iter().for_each(|lookup| net.end_lookup(lookup));
        (self.stage, self.candidates) = (stage, Vec::new());
    }
}
