//! A custodian's part in a thaw: taking promises, keeping the best log alive, and founding the successor.
//!
//! The voters come to it, so a custodian knows nothing of a ward that is well, and spends nothing on it.
//!
//! The best log and its chunks must outlast every voter, and hundreds of wards would bury the custodian's own group. So
//! they are *deposited* with the peers nearest the ward's key. The custodian *visits* those now and then, as Kademlia
//! republishes a value, and each newcomer among them copies from the rest. On the last visit they prepare seats, and the
//! rest is a birth (see `births`).
//!
//! The root and the cells down to the middle are in each other's care, and must never wait for each other. So one of
//! them asks for another's promises only just after a *muster*: a new entry that all its own voters have acknowledged,
//! which none that has promised can. Whoever promises last would close a ring, and its custodian fails that muster.

mod claimants;
mod early;
mod opposition;
mod visits;
mod waking;

use std::collections::BTreeMap;
use std::time::Duration;

use group::Standing;
use wire::{CellId, Contact, Index, PeerId, Time};

use self::claimants::Claimants;
use self::early::Early;
use self::visits::{Purpose, Visit};
use self::waking::Waking;
use super::Desk;
use crate::cell::{Bond, Command, Contents, Founding, Promise, Report, Thaw, ThawCommand, tree};
use crate::message::{Answer, CellRequest, DepositTalk, Message, ThawTalk, Wants};
use crate::net::{Net, Quest};
use crate::sizes::SHED_FLOOR;

/// With five holders and sessions of a quarter of an hour, all leave between two visits once in five million.
pub(crate) const VISIT_EVERY: Duration = Duration::from_secs(60);
const HOLDERS: usize = SHED_FLOOR;
/// Time for a lookup, for each holder to check who asks, and for a copy. Those who are asked again go on where they were.
const LONGEST_VISIT: Duration = Duration::from_secs(20);
const ASK_AGAIN: Duration = Duration::from_secs(2);
/// How often the custodians that are earlier in line are asked whether they have a thaw of the same ward.
const COMPARE_EVERY: Duration = Duration::from_secs(15);
/// Each begins with a lookup and a few handshakes, and most of its time is spent waiting for those.
const VISITS_AT_ONCE: usize = 60;
/// A voter that is online asks more often than this.
const CALLER_LASTS: Duration = Duration::from_secs(30);
/// As many as it takes to believe anything of a cell.
const WITNESSES: usize = 2;
/// Far less than a voter waits before it promises, so none that has answered a muster is bound while that counts.
const MUSTER_LASTS: Duration = Duration::from_secs(5);
const MUSTER_POLL: Duration = Duration::from_millis(200);
/// From a visit to asking the ward's voters whether it runs. It is time enough to find them.
const FIND_HOSTS: Duration = Duration::from_secs(6);

/// Like all that a coordinator holds, it may be lost at any moment.
#[derive(Default)]
pub(crate) struct Custodian {
    wards: BTreeMap<CellId, Ward>,
    /// For the coordinator to propose.
    pub commands: Vec<Command>,
    wake: Time,
}

#[derive(Default)]
struct Ward {
    /// When it is next visited, and when its other custodians are next asked.
    due: Time,
    compare_at: Time,
    muster: Option<Muster>,
    /// When the ward's voters are next asked whether it runs, who they were, and who has said so since the last visit began.
    check_at: Option<Time>,
    hosts: Vec<Contact>,
    witnesses: Vec<PeerId>,
    visit: Option<Visit>,
    /// Voters that have lately called. They are told of every change, and are the first source of a deposit.
    callers: Vec<(Contact, Time)>,
    holders: Vec<Contact>,
    /// A promise that waits for its log to be deposited.
    offer: Option<(PeerId, Promise)>,
    early: Early,
    /// The best log with the gaps filled that this voter has chunks for. Its promise counts only once that is deposited.
    fill: Option<(PeerId, Contents)>,
    /// The last visit found nobody who has the best log, so an equal one will do, or a lesser that has enough promises.
    is_lost: bool,
    claimants: Claimants,
    waking: Waking,
}

struct Muster {
    /// The custodian's last entry when it began.
    after: Index,
    until: Time,
    /// They are told again once all voters have answered.
    askers: Vec<Contact>,
}

impl Muster {
    fn is_complete(&self, desk: &Desk) -> bool {
        desk.env.net.now < self.until && desk.group.all_voters_have(Index(self.after.0 + 1))
    }
}

impl Custodian {
    pub fn left_in(desk: &Desk) -> Self {
        let (custody, now) = (&desk.state.custody, desk.env.net.now);
        // Those who have promised and are not held yet need the time to say so again.
        let is_empty = |ward| custody.thaws.get(&ward).is_some_and(|it| it.best.is_none() && it.claim.is_none());
        let due = |ward| if is_empty(ward) { now + CALLER_LASTS } else { Time(0) };
        let wards = custody.wards().map(|ward| (ward, Ward { due: due(ward), ..Ward::default() }));
        Self { wards: wards.collect(), ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.wards.is_empty()
    }

    fn submit(&mut self, ward: CellId, command: ThawCommand) {
        self.commands.push(Command::Thaw(ward, command));
    }

    fn ward(&mut self, now: Time, cell: CellId) -> &mut Ward {
        self.wards.entry(cell).or_insert_with(|| Ward { due: now + VISIT_EVERY, ..Ward::default() })
    }

    pub fn on_talk(&mut self, desk: &mut Desk, from: Contact, cell: CellId, talk: ThawTalk) {
        let (now, thaw) = (desk.env.net.now, desk.state.custody.thaws.get(&cell));
        let line = tree::custodians(&desk.env.net.world, cell);
        let Some(place) = line.iter().position(|&it| it == desk.state.id()) else { return };
        let is_voter = matches!(talk, ThawTalk::Begin(_) | ThawTalk::Promise(_) | ThawTalk::Release { .. });
        if is_voter || matches!(talk, ThawTalk::Ask) && thaw.is_some_and(|thaw| thaw.knows(from.id)) {
            let callers = &mut self.ward(now, cell).callers;
            callers.retain(|&(caller, at)| caller.id != from.id && now - at < CALLER_LASTS);
            callers.truncate(group::Configuration::MAX);
            callers.insert(0, (from, now));
        }
        match talk {
            ThawTalk::Ask => {
                self.muster(desk, cell, from);
                self.report(desk, cell, &[from]);
            }
            ThawTalk::Begin(_) if thaw.is_none_or(|thaw| !thaw.is_begun) => self.submit(cell, ThawCommand::Begin),
            ThawTalk::Begin(_) => {}
            ThawTalk::Promise(promise) => {
                thaw.filter(|thaw| thaw.takes(from.id, &promise))
                    .inspect(|it| self.on_promise(desk, cell, it, from.id, promise));
            }
            ThawTalk::Claim(config, promise) => self.on_claim(desk, from, cell, config, promise.map(|it| *it)),
            ThawTalk::Release { round, member } if thaw.is_some() && self.ward(now, cell).may_release(now, from.id) => {
                self.submit(cell, ThawCommand::Release { round, voter: (member, from.id) })
            }
            ThawTalk::Cede(rival, parcel)
                if thaw.is_some() && line[place + 1..].contains(&rival) && parcel.to.custodian == line[place] =>
            {
                self.submit(cell, ThawCommand::Adopt(parcel))
            }
            ThawTalk::Release { .. } | ThawTalk::Cede(..) => {}
            ThawTalk::Held { snapshot, seat } => {
                if let Some(visit) = self.visit_to(cell, from).filter(|visit| visit.contents.snapshot == snapshot) {
                    let is_wanted = seat.is_some_and(|seat| seat.0 != 0) == visit.purpose.wants_seats();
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
                let is_near = self.visit_to(cell, from).is_some();
                let ward = self.wards.get_mut(&cell).filter(|it| is_near || it.hosts.iter().any(|it| it.id == from.id));
                if let Some(witnesses) = ward.map(|ward| &mut ward.witnesses).filter(|it| !it.contains(&from.id)) {
                    witnesses.push(from.id);
                }
            }
            ThawTalk::Voters(named) => {
                let opposition = self.wards.get_mut(&cell).and_then(|it| it.visit.as_mut()?.opposition.as_mut());
                if let Some(opposition) = opposition {
                    opposition.on_answer(now, from.id, named);
                }
            }
            ThawTalk::Woken => {
                let is_founder = |it: &Founding| it.founders.iter().any(|(_, founder)| founder.id == from.id);
                let ward = self.wards.get_mut(&cell).filter(|_| founding(desk, cell).is_some_and(is_founder));
                if let Some(woken) = ward.map(|ward| &mut ward.waking.woken).filter(|it| !it.contains(&from.id)) {
                    woken.push(from.id);
                }
            }
        }
        self.wake = now;
    }

    fn visit_to(&mut self, cell: CellId, peer: Contact) -> Option<&mut Visit> {
        self.wards.get_mut(&cell)?.visit.as_mut().filter(|visit| visit.near.iter().any(|near| near.id == peer.id))
    }

    /// Its voter repeats it until it is held, and for as long as the best log is lost.
    fn on_promise(&mut self, desk: &Desk, cell: CellId, thaw: &Thaw, voter: PeerId, mut promise: Box<Promise>) {
        let Some(ward) = self.wards.get_mut(&cell) else { return };
        if !thaw.has(voter, &promise) {
            // What they saw may have ended before this promise was given.
            ward.witnesses.clear();
        }
        let (rank, best) = (Some(promise.manifest.rank), thaw.best.as_ref().map(|best| best.rank));
        let would_serve = rank == best || thaw.is_enough_for(&promise.manifest, desk.env.planted);
        let deposited = thaw.best.as_ref().filter(|_| !ward.is_lost).map(|best| &best.contents);
        let offered = &mut promise.manifest.contents;
        if rank > best || ward.is_lost && would_serve {
            deposited.inspect(|deposited| *offered = offered.filled_from(deposited));
            ward.drop_outdated_visit(voter, Some(offered));
            // The voter may not stay until a vain search has ended.
            ward.visit.take_if(|it| ward.is_lost && it.held.is_empty() && !matches!(it.purpose, Purpose::Offer(..)));
            ward.visit.take_if(|it| it.purpose.is_for_a_claim());
            ward.early.keep(voter, &promise);
            // Of equal logs, the last to be offered is the likeliest to be still there.
            if ward.visit.is_none() && ward.offer.as_ref().is_none_or(|(_, it)| rank >= Some(it.manifest.rank)) {
                ward.offer = Some((voter, *promise));
            }
            return;
        }
        let filled = deposited.map(|it| it.filled_from(offered)).filter(|filled| Some(filled) != deposited);
        ward.drop_outdated_visit(voter, filled.as_ref());
        if let Some(filled) = filled {
            ward.visit.take_if(|it| it.purpose.is_for_a_claim());
            ward.fill = ward.visit.is_none().then_some((voter, filled));
        } else if !thaw.has(voter, &promise) {
            self.submit(cell, ThawCommand::Promise { voter, promise, is_deposited: false });
        }
    }

    /// Begins a muster, if the asker cannot promise without one.
    fn muster(&mut self, desk: &Desk, cell: CellId, asker: Contact) {
        let (net, state) = (&desk.env.net, desk.state);
        let is_needed = state.custody.thaws.contains_key(&cell) && tree::is_in_a_ring(&net.world, cell, state.id());
        let Some(ward) = self.wards.get_mut(&cell).filter(|_| is_needed) else { return };
        ward.muster.take_if(|muster| net.now >= muster.until);
        let muster = ward.muster.get_or_insert_with(|| {
            self.commands.push(Command::Thaw(cell, ThawCommand::Muster));
            Muster { after: desk.group.last_index(), until: net.now + MUSTER_LASTS, askers: Vec::new() }
        });
        if !muster.is_complete(desk) {
            muster.askers.retain(|known| known.id != asker.id);
            muster.askers.truncate(2 * group::Configuration::MAX);
            muster.askers.insert(0, asker);
        }
    }

    fn report(&self, desk: &mut Desk, cell: CellId, askers: &[Contact]) {
        self.wards.get(&cell).unwrap_or(&Ward::default()).report(desk, cell, askers);
    }

    /// A custodian that is earlier in line has reported. Two thaws might each stay short of a quorum, so ours gives way.
    pub fn on_rival(&mut self, desk: &Desk, rival: CellId, cell: CellId, report: &Report, wants: Wants) {
        let custody = &desk.state.custody;
        let has_won = custody.thaws.get(&cell).is_some_and(|thaw| thaw.winner(desk.env.planted).is_some());
        if let Some(parcel) =
            custody.parcels.get(&cell).filter(|it| it.to.custodian == rival && it.is_delivered(report))
        {
            self.submit(cell, ThawCommand::Delivered(parcel.to));
        } else if wants.promises && custody.may_cede(cell) && !has_won {
            self.submit(cell, ThawCommand::Cede(Bond { custodian: rival, round: report.round }));
        }
    }

    /// A command about this ward has been applied.
    pub fn on_applied(&mut self, desk: &mut Desk, cell: CellId) {
        let (now, thaw) = (desk.env.net.now, desk.state.custody.thaws.get(&cell));
        tracing::debug!(cell = cell.0, report = ?desk.state.custody.report(cell, desk.env.planted), "custody");
        let ward = self.ward(now, cell);
        if thaw.is_some_and(|thaw| thaw.winner(desk.env.planted).is_some()) {
            ward.due = now;
        }
        if desk.state.custody.parcels.contains_key(&cell) {
            ward.compare_at = now;
        }
        let callers = ward.callers(now);
        self.report(desk, cell, &callers);
        self.wake = now;
    }

    pub fn on_found(&mut self, net: &Net, cell: CellId, closest: &[Contact]) {
        if let Some(visit) =
            self.wards.get_mut(&cell).and_then(|ward| ward.visit.as_mut()).filter(|it| it.near.is_empty())
        {
            // The lookup waits for no slow minority. Among few, a visit could then never have enough, and would run its whole time.
            let mut near = closest.to_vec();
            if near.len() < HOLDERS {
                let known = net.overlay.closest(net.key(cell), overlay::CLOSEST).into_iter();
                near.extend(
                    known.filter(|it| {
                        net.standing(it.id) == Standing::Up && closest.iter().all(|found| found.id != it.id)
                    }),
                );
            }
            visit.begin(net, cell, &near);
            self.wake = net.now;
        }
    }

    /// Does what is due, and returns when more will be.
    pub fn tend(&mut self, desk: &mut Desk) -> Time {
        let now = desk.env.net.now;
        if now < self.wake {
            return self.wake;
        }
        let mut visits = self.wards.values().flat_map(|ward| &ward.visit).map(|visit| visit.weight).sum::<usize>();
        let (commands, mut wake) = (&mut self.commands, Time::NEVER);
        self.wards.retain(|&cell, ward| {
            let mut submit = |command: Option<_>| commands.extend(command.map(|it| Command::Thaw(cell, it)));
            let (custody, founding) = (&desk.state.custody, founding(desk, cell));
            if let Some(founding) = founding {
                submit(ward.wake_founders(desk, cell, founding));
                wake = wake.min(ward.waking.due);
            }
            wake = wake.min(ward.compare(desk, cell)).min(ward.end_muster(desk, cell));
            let Some(thaw) = custody.thaws.get(&cell) else {
                (ward.visit, ward.offer, ward.fill, ward.claimants.offer, ward.is_lost) = Default::default();
                (ward.check_at, ward.hosts, ward.witnesses, ward.early) = Default::default();
                if founding.is_some() || custody.parcels.contains_key(&cell) {
                    ward.due = now + VISIT_EVERY;
                }
                // Its first command may be on its way.
                wake = wake.min(ward.due.max(now + ASK_AGAIN));
                return now < ward.due;
            };
            ward.early.take(thaw).into_iter().for_each(|promise| submit(Some(promise)));
            submit(ward.check(desk, cell, thaw));
            // Somebody is waiting for the others, and will not stay for long.
            let is_routine = !ward.has_offer() && thaw.winner(desk.env.planted).is_none();
            let may_visit = visits < if is_routine { VISITS_AT_ONCE / 3 } else { VISITS_AT_ONCE };
            let was_idle = ward.visit.is_none();
            submit(ward.tend_thaw(desk, cell, thaw, may_visit));
            submit(ward.tend_claim(desk, cell, thaw, may_visit));
            visits += ward.visit.as_ref().filter(|_| was_idle).map_or(0, |visit| visit.weight);
            let due = if thaw.claim.is_some() { ward.due.min(ward.claimants.due) } else { ward.due };
            let is_waiting = ward.has_offer() || ward.claimants.offer.is_some();
            let due = if is_waiting || due <= now { now + ASK_AGAIN } else { due };
            wake = wake.min(ward.visit.as_ref().map_or(due, |visit| visit.next.min(visit.until)));
            wake = wake.min(ward.check_at.unwrap_or(Time::NEVER));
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
        let known = self.callers.iter().filter(|&&(_, at)| now - at < CALLER_LASTS).map(|&(caller, _)| caller);
        known.chain(self.claimants.callers(now)).collect()
    }

    fn has_offer(&self) -> bool {
        self.offer.is_some() || self.fill.is_some()
    }

    fn may_release(&mut self, now: Time, voter: PeerId) -> bool {
        self.early.may_release(now, voter, self.visit.is_some())
    }

    fn report(&self, desk: &mut Desk, ward: CellId, askers: &[Contact]) {
        let (report, own) = (desk.state.custody.report(ward, desk.env.planted), desk.state.id());
        let may_be_waited_for = !tree::is_in_a_ring(&desk.env.net.world, ward, own)
            || self.muster.as_ref().is_some_and(|muster| muster.is_complete(desk));
        let is_open = desk.state.custody.thaws.contains_key(&ward);
        for asker in askers {
            let is_claimant = self.claimants.callers(desk.env.net.now).any(|it| it.id == asker.id);
            let promises = (report.thaw.is_some() || is_open && is_claimant) && may_be_waited_for;
            let wants = Wants { promises, log: self.is_lost };
            desk.env.net.answer(asker, own, Answer::Thaw { ward, report: report.clone(), wants });
        }
    }

    /// Tells those who wait for a muster, if it is complete. Returns when to look again.
    fn end_muster(&mut self, desk: &mut Desk, cell: CellId) -> Time {
        let now = desk.env.net.now;
        match self.muster.as_mut().filter(|muster| now < muster.until && !muster.askers.is_empty()) {
            Some(muster) if muster.is_complete(desk) => {
                let askers = std::mem::take(&mut muster.askers);
                self.report(desk, cell, &askers);
                Time::NEVER
            }
            Some(_) => now + MUSTER_POLL,
            None => Time::NEVER,
        }
    }

    fn check_soon(&mut self, desk: &mut Desk, cell: CellId) {
        (self.hosts, self.witnesses) = Default::default();
        desk.env.routes.warm(&mut desk.env.net, cell);
        self.check_at = Some(desk.env.net.now + FIND_HOSTS);
    }

    /// Calls off the thaw of a ward that runs. Its voters need not be among the holders, so they are asked besides.
    fn check(&mut self, desk: &mut Desk, cell: CellId, thaw: &Thaw) -> Option<ThawCommand> {
        let (now, custodian) = (desk.env.net.now, desk.state.id());
        if self.witnesses.len() >= WITNESSES {
            (self.visit, self.hosts, self.witnesses) = Default::default();
            return Some(ThawCommand::CallOff(thaw.round()));
        }
        self.check_at.take_if(|at| now >= *at)?;
        let route = desk.env.routes.vouched(now, cell).filter(|hint| hint.coordinator.is_some())?;
        self.hosts = route.voters.clone();
        let log = thaw.best.as_ref().or(thaw.claim.as_ref().map(|claim| &claim.promise.manifest))?;
        let (contents, sources) = (log.contents.clone(), self.holders.clone());
        let hold = DepositTalk::Hold { contents, sources, seat: false, is_claimed: thaw.best.is_none() };
        for host in &self.hosts {
            desk.env.net.send(host, Message::Deposit { ward: cell, custodian, talk: Box::new(hold.clone()) });
        }
        None
    }

    /// Asks the custodians that are earlier in line how they stand, and sends on what has been ceded. Returns when it next will.
    fn compare(&mut self, desk: &mut Desk, cell: CellId) -> Time {
        let (now, own, parcel) = (desk.env.net.now, desk.state.id(), desk.state.custody.parcels.get(&cell));
        if now >= self.compare_at {
            self.compare_at = now + COMPARE_EVERY;
            if let Some(parcel) = parcel {
                let talk = ThawTalk::Cede(own, Box::new(parcel.clone()));
                desk.env.request(parcel.to.custodian, CellRequest::Thaw(cell, talk));
            }
            if parcel.is_some() || desk.state.custody.may_cede(cell) {
                for rival in tree::custodians(&desk.env.net.world, cell).into_iter().take_while(|&it| it != own) {
                    desk.env.request(rival, CellRequest::Thaw(cell, ThawTalk::Ask));
                }
            }
        }
        self.compare_at
    }

    fn tend_thaw(&mut self, desk: &mut Desk, cell: CellId, thaw: &Thaw, may_visit: bool) -> Option<ThawCommand> {
        let (now, has_won) = (desk.env.net.now, thaw.winner(desk.env.planted).is_some());
        self.visit.take_if(|visit| has_won && visit.purpose.is_for_a_claim());
        if self.visit.is_some() {
            return self.continue_visit(desk, cell, thaw);
        }
        if !may_visit || !self.has_offer() && now < self.due {
            return None;
        }
        self.due = now + VISIT_EVERY;
        let fill = self.fill.take();
        let (contents, purpose) = match (self.offer.take(), &thaw.best) {
            (Some((voter, promise)), _) if !has_won || self.is_lost => {
                (promise.manifest.contents.clone(), Purpose::Offer(voter, Box::new(promise)))
            }
            (_, Some(best))
                if let Some((voter, filled)) = fill.filter(|it| it.1.snapshot == best.contents.snapshot) =>
            {
                (filled, Purpose::Fill(voter))
            }
            (_, Some(best)) => (best.contents.clone(), if has_won { Purpose::Found } else { Purpose::Keep }),
            (_, None) if thaw.claim.is_some() => return None,
            // One of them will offer its log again.
            (_, None) if !self.early.is_empty() && !self.callers(now).is_empty() => return None,
            // Whoever asked for this thaw never promised.
            (_, None) => return Some(ThawCommand::CallOff(thaw.round())),
        };
        (self.hosts, self.witnesses) = Default::default();
        if matches!(purpose, Purpose::Keep) {
            self.check_soon(desk, cell);
        }
        let (net, visit) = (&mut desk.env.net, self.visit.insert(Visit::new(purpose, contents, now + LONGEST_VISIT)));
        // Where all peers are neighbours, hundreds of lookups would ask the same few, and outlast the voters.
        let is_known = matches!(visit.purpose, Purpose::Offer(..)) && net.overlay.radius().is_none();
        let mut known = if is_known { net.overlay.closest(net.key(cell), overlay::CLOSEST) } else { Vec::new() };
        known.retain(|peer| net.standing(peer.id) == Standing::Up);
        if known.len() > HOLDERS {
            visit.begin(net, cell, &known);
        } else if self.is_lost && !matches!(visit.purpose, Purpose::Offer(..)) {
            net.look_up(Quest::Holders { custodian: desk.state.id(), ward: cell });
        } else {
            net.look_up(Quest::Founders { parent: desk.state.id(), child: cell });
        }
        None
    }
}
