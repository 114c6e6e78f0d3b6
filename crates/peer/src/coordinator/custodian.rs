//! A custodian's part in a thaw: taking promises, keeping the best log alive, and founding the successor.
//!
//! The voters come to it, so a custodian knows nothing of a ward that is well, and spends nothing on it.
//!
//! The best log and its chunks must outlast every voter, and hundreds of wards would bury the custodian's own group. So
//! they are *deposited* with the peers nearest the ward's key. The custodian *visits* those now and then, as Kademlia
//! republishes a value, and each newcomer among them copies from the rest. On the last visit they prepare seats, and the
//! rest is a birth (see `births`).

use std::collections::BTreeMap;
use std::time::Duration;

use wire::{CellId, Contact, MemberId, PeerId, Time};

use super::Desk;
use crate::Rare;
use crate::cell::{Command, Contents, Founding, Promise, Thaw, ThawCommand, tree};
use crate::env::{Net, Quest};
use crate::message::{Answer, DepositTalk, Message, ThawTalk};
use crate::placement::Spread;
use crate::sizes::{GROUP_SIZE, SHED_FLOOR};

/// With five holders and sessions of a quarter of an hour, all leave between two visits once in five million.
pub(crate) const VISIT_EVERY: Duration = Duration::from_secs(60);
const HOLDERS: usize = SHED_FLOOR;
/// Time for a lookup, for each holder to check who asks, and for a copy. Those who are asked again go on where they were.
const LONGEST_VISIT: Duration = Duration::from_secs(20);
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// Each begins with a lookup and a few handshakes.
const VISITS_AT_ONCE: usize = 12;
/// A voter that is online asks more often than this.
const CALLER_LASTS: Duration = Duration::from_secs(30);
/// As many as it takes to believe anything of a cell.
const WITNESSES: usize = 2;

/// Like all that a coordinator holds, it may be lost at any moment.
#[derive(Default)]
pub(super) struct Custodian {
    wards: BTreeMap<CellId, Ward>,
    /// For the coordinator to propose.
    pub commands: Vec<Command>,
    wake: Time,
}

#[derive(Default)]
struct Ward {
    /// When it is next visited, or its founders woken.
    due: Time,
    visit: Option<Visit>,
    /// Voters that have lately called. They are told of every change, and are the first source of a deposit.
    callers: Vec<(Contact, Time)>,
    holders: Vec<Contact>,
    /// A promise that waits for its log to be deposited.
    offer: Option<(PeerId, Promise)>,
    /// The last visit found nobody who has the best log, so an equal one will do.
    is_lost: bool,
    woken: Vec<PeerId>,
    tries: u32,
}

struct Visit {
    purpose: Purpose,
    contents: Contents,
    /// The best placed first. Empty until the lookup has ended.
    near: Vec<Contact>,
    /// How many of them have been asked, and those who have said that they will do it.
    asked: usize,
    willing: Vec<PeerId>,
    held: Vec<(Contact, Option<MemberId>)>,
    /// Those who host the ward, and have a coordinator.
    witnesses: Vec<PeerId>,
    rounds: usize,
    next: Time,
    until: Time,
}

enum Purpose {
    Offer(PeerId, Box<Promise>),
    Keep,
    Found,
}

impl Custodian {
    pub fn left_in(desk: &Desk) -> Self {
        let custody = &desk.state.custody;
        let unwoken = custody.successors.iter().filter(|(_, it)| it.founding.is_some()).map(|(ward, _)| ward);
        let wards = custody.thaws.keys().chain(unwoken).map(|&ward| (ward, Ward::default()));
        Self { wards: wards.collect(), ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.wards.is_empty()
    }

    fn submit(&mut self, ward: CellId, command: ThawCommand) {
        self.commands.push(Command::Thaw(ward, command));
    }

    pub fn on_talk(&mut self, desk: &mut Desk, from: Contact, cell: CellId, talk: ThawTalk) {
        let (now, thaw) = (desk.env.net.now, desk.state.custody.thaws.get(&cell));
        if !tree::custodians(&desk.env.net.world, cell).contains(&desk.state.id()) {
            return;
        }
        let is_voter = matches!(talk, ThawTalk::Begin(_) | ThawTalk::Promise(_) | ThawTalk::Release { .. });
        if is_voter || matches!(talk, ThawTalk::Ask) && thaw.is_some_and(|thaw| thaw.knows(from.id)) {
            let fresh = || Ward { due: now + VISIT_EVERY, ..Ward::default() };
            let callers = &mut self.wards.entry(cell).or_insert_with(fresh).callers;
            callers.retain(|&(caller, at)| caller.id != from.id && now - at < CALLER_LASTS);
            callers.truncate(group::Roster::MAX);
            callers.insert(0, (from, now));
        }
        match talk {
            ThawTalk::Ask => self.report(desk, cell, &[from]),
            ThawTalk::Begin(_) if thaw.is_none() => self.submit(cell, ThawCommand::Begin),
            ThawTalk::Begin(_) => {}
            ThawTalk::Promise(promise) => {
                thaw.filter(|thaw| thaw.takes(from.id, &promise))
                    .inspect(|it| self.on_promise(cell, it, from.id, promise));
            }
            ThawTalk::Release { round, member } if thaw.is_some() => {
                self.submit(cell, ThawCommand::Release { round, voter: (member, from.id) })
            }
            ThawTalk::Release { .. } => {}
            ThawTalk::Held { image, seat } => {
                if let Some(visit) = self.visit_to(cell, from).filter(|visit| visit.contents.image == image) {
                    let is_wanted = seat.is_some_and(|seat| seat.0 != 0) == matches!(visit.purpose, Purpose::Found);
                    let is_new =
                        visit.held.iter().all(|held| held.0.id != from.id && (seat.is_none() || held.1 != seat));
                    visit.held.extend((is_wanted && is_new).then_some((from, seat)));
                }
            }
            ThawTalk::Copying => {
                let visit = self.visit_to(cell, from).filter(|visit| !visit.willing.contains(&from.id));
                visit.into_iter().for_each(|visit| visit.willing.push(from.id));
            }
            ThawTalk::Running => {
                let visit = self.visit_to(cell, from).filter(|visit| !visit.witnesses.contains(&from.id));
                visit.into_iter().for_each(|visit| visit.witnesses.push(from.id));
            }
            ThawTalk::Woken => {
                let is_founder = |it: &Founding| it.founders.iter().any(|(_, founder)| founder.id == from.id);
                let ward = self.wards.get_mut(&cell).filter(|_| founding(desk, cell).is_some_and(is_founder));
                ward.filter(|ward| !ward.woken.contains(&from.id)).into_iter().for_each(|it| it.woken.push(from.id));
            }
        }
        self.wake = now;
    }

    fn visit_to(&mut self, cell: CellId, peer: Contact) -> Option<&mut Visit> {
        self.wards.get_mut(&cell)?.visit.as_mut().filter(|visit| visit.near.iter().any(|near| near.id == peer.id))
    }

    /// Its voter repeats it until it is held.
    fn on_promise(&mut self, cell: CellId, thaw: &Thaw, voter: PeerId, promise: Box<Promise>) {
        let Some(ward) = self.wards.get_mut(&cell) else { return };
        let (rank, best) = (Some(promise.manifest.rank), thaw.best.as_ref().map(|best| best.rank));
        if rank > best || rank == best && ward.is_lost {
            if ward.visit.is_none() && ward.offer.as_ref().is_none_or(|(_, it)| rank > Some(it.manifest.rank)) {
                ward.offer = Some((voter, *promise));
            }
        } else if !thaw.promised.contains(&(promise.member, voter)) {
            self.submit(cell, ThawCommand::Promise { voter, promise, is_deposited: false });
        }
    }

    fn report(&self, desk: &mut Desk, ward: CellId, askers: &[Contact]) {
        let report = desk.state.custody.report(ward, desk.env.planted);
        let wants_log = self.wards.get(&ward).is_some_and(|ward| ward.is_lost);
        for asker in askers {
            desk.env.net.answer(asker, desk.state.id(), Answer::Thaw { ward, report: report.clone(), wants_log });
        }
    }

    /// A command about this ward has been applied.
    pub fn on_applied(&mut self, desk: &mut Desk, cell: CellId) {
        let (now, thaw) = (desk.env.net.now, desk.state.custody.thaws.get(&cell));
        tracing::debug!(cell = cell.0, report = ?desk.state.custody.report(cell, desk.env.planted), "custody");
        let ward = self.wards.entry(cell).or_insert_with(|| Ward { due: now + VISIT_EVERY, ..Ward::default() });
        if thaw.map_or(ward.tries == 0, |thaw| thaw.winner(desk.env.planted).is_some()) {
            ward.due = now;
        }
        let callers = ward.callers(now);
        self.report(desk, cell, &callers);
        self.wake = now;
    }

    pub fn on_found(&mut self, net: &Net, cell: CellId, closest: &[Contact]) {
        if let Some(visit) =
            self.wards.get_mut(&cell).and_then(|ward| ward.visit.as_mut()).filter(|it| it.near.is_empty())
        {
            visit.near = Spread::default().choose(net.candidates(cell, closest), overlay::CLOSEST);
            (visit.next, self.wake) = (net.now, net.now);
        }
    }

    /// Does what is due, and returns when more will be.
    pub fn tend(&mut self, desk: &mut Desk) -> Time {
        let now = desk.env.net.now;
        if now < self.wake {
            return self.wake;
        }
        let mut visits = self.wards.values().filter(|ward| ward.visit.is_some()).count();
        let (commands, mut wake) = (&mut self.commands, Time::NEVER);
        self.wards.retain(|&cell, ward| {
            let command = if let Some(thaw) = desk.state.custody.thaws.get(&cell) {
                // Somebody is waiting for the others, and will not stay for long.
                let is_routine = ward.offer.is_none() && thaw.winner(desk.env.planted).is_none();
                let may_visit = visits < if is_routine { VISITS_AT_ONCE / 3 } else { VISITS_AT_ONCE };
                let was_idle = ward.visit.is_none();
                let command = ward.tend_thaw(desk, cell, thaw, may_visit);
                visits += usize::from(was_idle && ward.visit.is_some());
                command
            } else if let Some(founding) = founding(desk, cell) {
                ward.wake_founders(desk, cell, founding)
            } else {
                // Its first command may be on its way.
                ward.visit = None;
                wake = wake.min(ward.due.max(now + ASK_AGAIN));
                return now < ward.due;
            };
            commands.extend(command.map(|command| Command::Thaw(cell, command)));
            let due = if ward.offer.is_some() || ward.due <= now { now + ASK_AGAIN } else { ward.due };
            wake = wake.min(ward.visit.as_ref().map_or(due, |visit| visit.next.min(visit.until)));
            true
        });
        self.wake = wake;
        wake
    }
}

fn founding<'a>(desk: &Desk<'a>, ward: CellId) -> Option<&'a Founding> {
    desk.state.custody.successors.get(&ward)?.founding.as_ref()
}

impl Ward {
    fn callers(&self, now: Time) -> Vec<Contact> {
        self.callers.iter().filter(|&&(_, at)| now - at < CALLER_LASTS).map(|&(caller, _)| caller).collect()
    }

    fn tend_thaw(&mut self, desk: &mut Desk, cell: CellId, thaw: &Thaw, may_visit: bool) -> Option<ThawCommand> {
        let (now, has_won) = (desk.env.net.now, thaw.winner(desk.env.planted).is_some());
        (self.tries, self.woken) = Default::default();
        if self.visit.is_some() {
            return self.continue_visit(desk, cell, thaw);
        }
        if !may_visit || self.offer.is_none() && now < self.due {
            return None;
        }
        self.due = now + VISIT_EVERY;
        let (contents, purpose) = match (self.offer.take(), &thaw.best) {
            (Some((voter, promise)), _) if !has_won || self.is_lost => {
                (promise.manifest.contents.clone(), Purpose::Offer(voter, Box::new(promise)))
            }
            (_, Some(best)) => (best.contents.clone(), if has_won { Purpose::Found } else { Purpose::Keep }),
            // Whoever asked for this thaw never promised.
            (_, None) => return Some(ThawCommand::CallOff(thaw.round())),
        };
        desk.env.net.look_up(Quest::Founders { parent: desk.state.id(), child: cell });
        let ((near, asked, willing, held, witnesses, rounds), until) = (Default::default(), now + LONGEST_VISIT);
        self.visit =
            Some(Visit { purpose, contents, near, asked, willing, held, witnesses, rounds, next: until, until });
        None
    }

    fn continue_visit(&mut self, desk: &mut Desk, cell: CellId, thaw: &Thaw) -> Option<ThawCommand> {
        let (now, callers) = (desk.env.net.now, self.callers(desk.env.net.now));
        let visit = self.visit.as_mut()?;
        if visit.witnesses.len() >= WITNESSES {
            self.visit = None;
            return Some(ThawCommand::CallOff(thaw.round()));
        }
        let wanted = if matches!(visit.purpose, Purpose::Found) { GROUP_SIZE } else { HOLDERS };
        let is_enough = visit.held.len() >= HOLDERS;
        if visit.held.len() < wanted && now < visit.until && !(is_enough && visit.rounds > 1 && now >= visit.next) {
            if now >= visit.next {
                let sources = callers.into_iter().chain(self.holders.iter().copied()).collect();
                visit.ask(&mut desk.env.net, desk.state.id(), cell, wanted, sources);
            }
            return None;
        }
        let Visit { purpose, contents, held, .. } = self.visit.take()?;
        tracing::debug!(cell = cell.0, holders = held.len(), "visited a deposit");
        let is_held = !held.is_empty();
        if is_held {
            self.holders = held.iter().map(|&(holder, _)| holder).collect();
        }
        if !is_enough {
            // A log that is lost comes back only with a voter, which offers it.
            self.due = now + if self.is_lost && !is_held { VISIT_EVERY * 10 } else { ASK_AGAIN };
        }
        match purpose {
            Purpose::Offer(voter, promise) => {
                self.is_lost &= !is_held;
                is_held.then_some(ThawCommand::Promise { voter, promise, is_deposited: true })
            }
            Purpose::Found if is_enough => {
                let founders = held.iter().filter_map(|&(founder, seat)| Some((seat?, founder))).collect();
                Some(ThawCommand::Decide { image: contents.image, founders })
            }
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

    fn wake_founders(&mut self, desk: &mut Desk, cell: CellId, founding: &Founding) -> Option<ThawCommand> {
        let (now, custodian) = (desk.env.net.now, desk.state.id());
        (self.visit, self.offer) = (None, None);
        if now < self.due {
            return None;
        }
        (self.due, self.tries) = (now + (ASK_AGAIN * (self.tries + 1)).min(VISIT_EVERY), self.tries + 1);
        let route = desk.env.routes.vouched(now, cell);
        let is_running = route.is_some_and(|hint| hint.roster >= founding.roster && hint.coordinator.is_some());
        if is_running || self.woken.len() == founding.founders.len() {
            desk.env.net.rare(cell, Rare::Thawed);
            return Some(ThawCommand::Settle(founding.roster));
        }
        if self.tries > 1 {
            desk.env.routes.warm(&mut desk.env.net, cell);
        }
        let founders = founding.founders.iter().map(|&(_, founder)| founder);
        let sources: Vec<_> = founders.clone().chain(self.callers(now)).collect();
        for founder in founders.filter(|founder| !self.woken.contains(&founder.id)) {
            let wake = DepositTalk::Wake { founding: founding.clone(), sources: sources.clone() };
            desk.env.net.send(&founder, Message::Deposit { ward: cell, custodian, talk: Box::new(wake) });
        }
        None
    }
}

impl Visit {
    /// Every other round it asks more peers, in the place of any that are gone or full. Only the first round trusts that
    /// the known sources will do.
    fn ask(&mut self, net: &mut Net, custodian: CellId, ward: CellId, wanted: usize, mut sources: Vec<Contact>) {
        if self.rounds.is_multiple_of(2) {
            self.asked = self.near.len().min(self.asked + wanted.saturating_sub(self.willing.len()));
        }
        let asked = &self.near[..self.asked];
        sources.extend(if self.rounds > 0 || sources.is_empty() { &self.near[..] } else { &[] });
        sources.sort_by_key(|source| source.id);
        sources.dedup_by_key(|source| source.id);
        let seat = matches!(self.purpose, Purpose::Found);
        for holder in asked.iter().filter(|near| self.held.iter().all(|(holder, _)| holder.id != near.id)) {
            let hold = DepositTalk::Hold { contents: self.contents.clone(), sources: sources.clone(), seat };
            net.send(holder, Message::Deposit { ward, custodian, talk: Box::new(hold) });
        }
        (self.rounds, self.next) = (self.rounds + 1, net.now + ASK_AGAIN);
    }
}
