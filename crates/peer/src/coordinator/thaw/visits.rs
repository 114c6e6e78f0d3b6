//! Visiting the peers near a ward's key, to deposit its best log and to found its successor.

use std::time::Duration;

use group::Standing;
use wire::{CellId, Contact, MemberId, PeerId, Time};

use super::opposition::Opposition;
use super::{ASK_AGAIN, HOLDERS, VISIT_EVERY, Ward};
use crate::cell::{Claim, Contents, Promise, Thaw, ThawCommand};
use crate::coordinator::Desk;
use crate::message::{DepositTalk, Message};
use crate::net::Net;
use crate::placement::Spread;
use crate::sizes::GROUP_SIZE;

/// For founders that have all that they need to answer once more.
const ROLL_CALL: Duration = Duration::from_secs(2);
/// Large copies would only share their voters' uplinks. So a visit counts once more for so many bytes, up to a limit.
const BYTES_A_VISIT: usize = 32 << 10;
const HEAVIEST_VISIT: usize = 5;

pub(super) struct Visit {
    pub purpose: Purpose,
    pub contents: Contents,
    /// As how many of the visits at once it counts.
    pub weight: usize,
    /// The best placed first. Empty until the lookup has ended.
    pub near: Vec<Contact>,
    /// How many of them have been asked, and those who have said that they will do it.
    pub asked: usize,
    pub willing: Vec<PeerId>,
    pub held: Vec<(Contact, Option<MemberId>)>,
    pub rounds: usize,
    pub next: Time,
    pub until: Time,
    /// Only a visit that is to found the successor looks for any.
    pub opposition: Option<Opposition>,
}

pub(super) enum Purpose {
    Offer(PeerId, Box<Promise>),
    Fill(PeerId),
    Keep,
    Found,
    /// A successor cannot be taken back, so it is committed only in the moment in which all its founders have answered.
    RollCall,
    Claim(Box<Claim>),
    KeepClaim(PeerId),
}

impl Purpose {
    pub(super) fn wants_seats(&self) -> bool {
        matches!(self, Self::Found | Self::RollCall)
    }

    /// Whose chunks are wanted.
    fn voter(&self) -> Option<PeerId> {
        match self {
            Self::Offer(voter, _) | Self::Fill(voter) => Some(*voter),
            Self::Claim(claim) => Some(claim.voter.id),
            Self::Keep | Self::Found | Self::RollCall | Self::KeepClaim(_) => None,
        }
    }

    pub(super) fn is_for_a_claim(&self) -> bool {
        matches!(self, Self::Claim(_) | Self::KeepClaim(_))
    }
}

impl Ward {
    /// A visit would wait in vain for a chunk that its voter has since found damaged.
    pub(super) fn drop_outdated_visit(&mut self, voter: PeerId, wanted: Option<&Contents>) {
        self.visit.take_if(|visit| visit.purpose.voter() == Some(voter) && Some(&visit.contents) != wanted);
    }

    pub(super) fn continue_visit(&mut self, desk: &mut Desk, cell: CellId, thaw: &Thaw) -> Option<ThawCommand> {
        let (now, callers) = (desk.env.net.now, self.callers(desk.env.net.now));
        let visit = self.visit.as_mut()?;
        if matches!(visit.purpose, Purpose::Found) {
            let opposition = visit.opposition.get_or_insert_with(|| Opposition::new(thaw.round()));
            opposition.include(now, &visit.near);
            opposition.ask(&mut desk.env.net, desk.state.id(), cell);
            if opposition.prevails() {
                tracing::warn!(cell = cell.0, "calls off a thaw that was won while the cell's voters are free");
                return Some(ThawCommand::CallOff(self.visit.take()?.opposition?.round));
            }
        }
        let (wanted, is_enough) = (visit.wanted(), visit.held.len() >= HOLDERS);
        if visit.held.len() < wanted && now < visit.until && !(is_enough && visit.rounds > 1 && now >= visit.next) {
            if now >= visit.next {
                let has_all = |caller: &&Contact| {
                    thaw.best.is_none()
                        && visit.weight == 1
                        && self.early.has_offered(caller.id, &visit.contents.snapshot)
                };
                let mut sure = Vec::from_iter(callers.iter().filter(has_all).copied());
                sure.retain(|it| desk.env.net.standing(it.id) == Standing::Up && visit.purpose.voter().is_some());
                let sources = callers.into_iter().chain(self.holders.iter().copied()).collect();
                visit.ask(&mut desk.env.net, desk.state.id(), cell, sources, &sure);
            }
            return None;
        }
        if visit.opposition.as_ref().is_some_and(|it| it.is_open(&desk.env.net)) {
            visit.next = if now < visit.next { visit.next } else { now + ASK_AGAIN };
            visit.until = visit.until.max(visit.next);
            return None;
        }
        let Visit { purpose, contents, held, .. } = self.visit.take()?;
        tracing::debug!(cell = cell.0, holders = held.len(), "visited a deposit");
        let is_held = !held.is_empty();
        if is_held && !purpose.is_for_a_claim() {
            self.holders = held.iter().map(|&(holder, _)| holder).collect();
        }
        if !is_enough && !purpose.is_for_a_claim() {
            // A log that is lost comes back only with a voter, which offers it.
            self.due = now + if self.is_lost && !is_held { VISIT_EVERY * 10 } else { ASK_AGAIN };
        }
        match purpose {
            // Its voter offers it again, and the copies go on where they were.
            Purpose::Offer(..) if !is_enough => None,
            Purpose::Offer(voter, promise) => {
                self.is_lost = false;
                Some(match thaw.best.as_ref().is_some_and(|best| best.rank > promise.manifest.rank) {
                    true => ThawCommand::FallBack(Box::new(promise.manifest)),
                    false => ThawCommand::Promise { voter, promise, is_deposited: true },
                })
            }
            Purpose::RollCall if held.len() >= wanted => {
                let mut founders: Vec<_> = held.iter().filter_map(|&(founder, seat)| Some((seat?, founder))).collect();
                // They are recruited later, as learners.
                let withheld = desk.env.net.withheld(&founders, |(_, founder)| founder.id);
                founders.retain(|founder| !withheld.contains(founder));
                Some(ThawCommand::Decide { snapshot: contents.snapshot, founders })
            }
            Purpose::Found | Purpose::RollCall if is_enough => {
                let roll_call = Visit::new(Purpose::RollCall, contents, now + ROLL_CALL);
                let visit = self.visit.insert(Visit { near: self.holders.clone(), ..roll_call });
                visit.ask(&mut desk.env.net, desk.state.id(), cell, self.holders.clone(), &[]);
                None
            }
            Purpose::RollCall => None,
            Purpose::Fill(_) => is_enough.then(|| ThawCommand::Fill(Box::new(contents))),
            Purpose::Claim(claim) => is_enough.then_some(ThawCommand::Claim(claim)),
            Purpose::KeepClaim(voter) => (!is_held).then_some(ThawCommand::Discard(voter)),
            Purpose::Found | Purpose::Keep => {
                // The last promise may have come during the visit.
                if is_enough && thaw.winner(desk.env.planted).is_some() {
                    self.due = now;
                }
                self.is_lost = !is_held;
                None
            }
        }
    }
}

impl Visit {
    pub(super) fn new(purpose: Purpose, contents: Contents, until: Time) -> Self {
        let (near, asked, willing, held, rounds) = Default::default();
        let bytes: usize = contents.all().iter().map(|chunk| chunk.len as usize).sum();
        let weight = HEAVIEST_VISIT.min(1 + bytes / BYTES_A_VISIT);
        Self { purpose, contents, weight, near, asked, willing, held, rounds, next: until, until, opposition: None }
    }

    pub(super) fn begin(&mut self, net: &Net, cell: CellId, closest: &[Contact]) {
        let has_room = |peer| net.world.admission.has_room(peer, closest.iter().copied());
        // A ward is better off without its custodian's coordinator, unless it needs that to outvote one branch.
        let is_needed = net.is_outsider_to(closest) && has_room(net.me);
        let closest = Vec::from_iter(closest.iter().copied().chain(is_needed.then_some(net.me)));
        let mut candidates = net.candidates(cell, &closest);
        candidates.retain(|it| closest.contains(&it.peer) || has_room(it.peer));
        self.near = Spread::of(&net.world, cell).choose(candidates, overlay::CLOSEST);
        self.next = net.now;
    }

    fn wanted(&self) -> usize {
        match self.purpose {
            Purpose::Offer(..) | Purpose::Fill(_) | Purpose::Keep | Purpose::Claim(_) | Purpose::KeepClaim(_) => {
                HOLDERS
            }
            Purpose::Found => GROUP_SIZE,
            Purpose::RollCall => self.near.len(),
        }
    }

    /// Every other round it asks more peers, in the place of any that are gone or full. Only the first round trusts that
    /// the known sources will do. Those who are `sure` to have all will do in any round.
    fn ask(&mut self, net: &mut Net, custodian: CellId, ward: CellId, mut sources: Vec<Contact>, sure: &[Contact]) {
        self.willing.retain(|&peer| net.standing(peer) != Standing::Down || self.held.iter().any(|it| it.0.id == peer));
        if self.rounds.is_multiple_of(2) {
            self.asked = self.near.len().min(self.asked + self.wanted().saturating_sub(self.willing.len()));
        }
        let asked = &self.near[..self.asked];
        if sure.is_empty() {
            sources.extend(if self.rounds > 0 || sources.is_empty() { &self.near[..] } else { &[] });
        } else {
            // A source that lacks a chunk is left alone for a while, which would hold up all the other wards.
            sources = self.held.iter().map(|it| it.0).chain(sure.iter().copied()).collect();
        }
        sources.sort_by_key(|source| source.id);
        sources.dedup_by_key(|source| source.id);
        let (seat, is_claimed) = (self.purpose.wants_seats(), self.purpose.is_for_a_claim());
        for holder in asked.iter().filter(|near| self.held.iter().all(|(holder, _)| holder.id != near.id)) {
            let hold =
                DepositTalk::Hold { contents: self.contents.clone(), sources: sources.clone(), seat, is_claimed };
            net.send(holder, Message::Deposit { ward, custodian, talk: Box::new(hold) });
        }
        (self.rounds, self.next) = (self.rounds + 1, net.now + ASK_AGAIN);
    }
}
