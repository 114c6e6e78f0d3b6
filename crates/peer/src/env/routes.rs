//! Finding a cell's coordinator: from memory, else from its members, else through the overlay.
//!
//! All of it is hearsay. A wrong route costs a round trip, since only a real coordinator can commit. When a lookup
//! finds nothing, that is no reason to create the cell, only to ask its parent, which alone knows.

use std::time::Duration;

use group::Standing;
use overlay::LookupId;
use wire::{CellId, Contact, Epoch, Index, Map, PeerId, Time};

use super::{Net, Quest, Signal};
use crate::cell::tree;
use crate::message::{Hint, Message, Petition, RouteTalk};

/// Between rounds of asking, at first. An election takes about this long.
const ROUND: Duration = Duration::from_millis(300);
/// Rounds slow down to this for a cell that stays silent.
const SLOWEST_ROUND: Duration = Duration::from_secs(2);
const ASKED_A_ROUND: usize = 3;
/// A search ends when nobody has wanted the cell for this long.
const INTEREST: Duration = Duration::from_secs(5);
/// Between lookups for one cell.
const LOOK_AGAIN: Duration = Duration::from_secs(3);
/// A neighbour that could not be found is probably unborn. Idle curiosity waits this long to look again.
const UNBORN: Duration = Duration::from_secs(120);
/// A coordinator that has answered a doubt is not doubted again for this long.
const TRUST: Duration = Duration::from_millis(1500);
/// From this size on, a crowd waits to be called by a new coordinator: for a while, and a while more for each player,
/// which differs from peer to peer within these bounds, in microseconds.
const PATIENT_CROWD: u32 = 40;
const PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_EACH: (u64, u64) = (3_000, 8_000);
/// A doubt that is not repeated for this long has been dispelled.
const DISPELLED: Duration = Duration::from_millis(2500);
const MAX_ROUTES: usize = 256;

#[derive(Default)]
pub(crate) struct Routes {
    routes: Map<CellId, Route>,
    searching: Vec<CellId>,
    wake: Option<Time>,
    crowd: Option<Crowd>,
}

/// The player's cell, if it has so many players that their asking after its coordinator would swamp its members.
struct Crowd {
    cell: CellId,
    size: u32,
    /// The first and the last of a run of doubts.
    doubts: Option<(Time, Time)>,
}

impl Crowd {
    /// Takes another doubt, and says whether we have waited long enough to be called.
    fn has_waited(&mut self, net: &Net) -> bool {
        let first = self.doubts.filter(|&(_, last)| net.now - last < DISPELLED).map_or(net.now, |(first, _)| first);
        self.doubts = Some((first, net.now));
        let each = PATIENCE_EACH.0 + (PATIENCE_EACH.1 - PATIENCE_EACH.0) * u64::from(net.me.id.0[31]) / 256;
        net.now - first >= PATIENCE + Duration::from_micros(each) * self.size
    }
}

#[derive(Default)]
struct Route {
    hint: Hint,
    used: Time,
    trusted_until: Time,
    /// When a lookup last ended without a trace of the cell.
    missed: Option<Time>,
    search: Option<Search>,
}

struct Search {
    round: u32,
    next: Time,
    until: Time,
    lookup: Lookup,
    /// Somebody is waiting, so the cell should be born if it never was.
    needed: bool,
    /// The last round in which a member answered.
    answered: u32,
}

enum Lookup {
    NotBefore(Time),
    Running(LookupId),
}

impl Routes {
    pub fn hint(&self, cell: CellId) -> Option<&Hint> {
        self.routes.get(&cell).map(|route| &route.hint)
    }

    pub fn coordinator(&self, cell: CellId) -> Option<Contact> {
        self.hint(cell)?.coordinator
    }

    /// Takes the cell in which the player is in sight, and how many are.
    pub fn stand_among(&mut self, company: Option<(CellId, u32)>) {
        let crowd = company.filter(|&(_, size)| size >= PATIENT_CROWD);
        let doubts = |cell| self.crowd.as_ref().filter(|crowd| crowd.cell == cell)?.doubts;
        self.crowd = crowd.map(|(cell, size)| Crowd { cell, size, doubts: doubts(cell) });
    }

    pub fn petition(&mut self, net: &mut Net, cell: CellId, petition: Petition) -> bool {
        let coordinator = self.route(net, cell).hint.coordinator;
        match coordinator.filter(|coordinator| net.standing(coordinator.id) != Standing::Down) {
            Some(coordinator) => net.send(&coordinator, Message::Petition(cell, petition)),
            None => {
                self.doubt(net, cell);
                return false;
            }
        }
        true
    }

    pub fn doubt(&mut self, net: &mut Net, cell: CellId) {
        // A coordinator that is only slow must not be made slower by everybody's asking after it.
        let trusted = self.routes.get(&cell).is_some_and(|route| net.now < route.trusted_until);
        match self.coordinator(cell) {
            Some(coordinator) if trusted && net.standing(coordinator.id) == Standing::Up => {}
            coordinator => {
                coordinator.inspect(|&coordinator| net.check(coordinator));
                self.search(net, cell, true);
            }
        }
    }

    /// Makes sure of the route to a cell that may be needed soon, which also keeps a connection to it open.
    pub fn warm(&mut self, net: &mut Net, cell: CellId) {
        let now = net.now;
        if self.route(net, cell).missed.is_none_or(|missed| now - missed > UNBORN) {
            self.search(net, cell, false);
        }
    }

    /// Takes in what `teller` says of a cell.
    pub fn learn(&mut self, net: &mut Net, cell: CellId, teller: PeerId, hint: Hint) {
        let firsthand = hint.coordinator.is_some_and(|coordinator| coordinator.id == teller);
        let mut crowd = self.crowd.as_mut().filter(|crowd| crowd.cell == cell);
        crowd.iter_mut().filter(|_| firsthand).for_each(|crowd| crowd.doubts = None);
        let awaits_call = crowd.is_some() && !firsthand && !self.searching.contains(&cell);
        let route = self.route(net, cell);
        let known = &mut route.hint;
        let before = (known.epoch, known.coordinator.map(|coordinator| coordinator.id));

        if hint.roster >= known.roster && (hint.roster > Index(0) || !hint.voters.is_empty()) {
            if !hint.voters.is_empty() {
                (known.roster, known.voters) = (hint.roster, hint.voters);
                known.voters.truncate(group::Roster::MAX);
            }
            known.stranded = hint.stranded;
            route.missed = None;
            route.search.iter_mut().for_each(|search| search.answered = search.round + 1);
        }
        if before.1 == Some(teller) && !firsthand && hint.epoch >= known.epoch {
            known.coordinator = None;
        }
        // An epoch without a coordinator may be a failed candidate's, which the group never hears of.
        if hint.coordinator.is_some()
            && !awaits_call
            && (hint.epoch > known.epoch || hint.epoch == known.epoch && known.coordinator.is_none())
        {
            (known.epoch, known.coordinator) = (hint.epoch, hint.coordinator);
        }

        let confirmed = firsthand && known.epoch == hint.epoch;
        if confirmed && route.search.as_ref().is_some_and(|search| search.needed) {
            route.trusted_until = net.now + TRUST;
        }
        match known.coordinator {
            Some(coordinator) if before != (known.epoch, Some(coordinator.id)) => {
                net.signals.push_back(Signal::Routed(cell));
                if !confirmed && route.search.is_some() {
                    net.send(
                        &coordinator,
                        Message::Route(cell, RouteTalk::Where { doubt: false, roster: known.roster }),
                    );
                }
            }
            None if before.1.is_some() => self.search(net, cell, false),
            _ => {}
        }
        if confirmed {
            self.end_search(net, cell);
        }
    }

    /// Takes in that `coordinator` has spoken for a cell.
    pub fn learn_coordinator(&mut self, net: &mut Net, cell: CellId, epoch: Epoch, coordinator: Contact) {
        self.learn(net, cell, coordinator.id, Hint { epoch, coordinator: Some(coordinator), ..Hint::default() });
    }

    pub fn on_not_here(&mut self, net: &mut Net, cell: CellId, teller: PeerId) {
        let Some(route) = self.routes.get_mut(&cell) else { return };
        route.hint.voters.retain(|voter| voter.id != teller);
        if route.hint.coordinator.take_if(|coordinator| coordinator.id == teller).is_some() {
            self.search(net, cell, false);
        }
    }

    pub fn on_lookup_done(&mut self, net: &mut Net, cell: CellId) {
        let Some(route) = self.routes.get_mut(&cell) else { return };
        let Some(search) = &mut route.search else { return };
        search.lookup = Lookup::NotBefore(net.now + LOOK_AGAIN);
        if search.answered == 0 {
            route.missed = Some(net.now);
            if search.needed { self.ask_parent(net, cell) } else { self.end_search(net, cell) }
        }
    }

    /// The way to `parent` has been found, so requests for its children can go.
    pub fn on_routed(&mut self, net: &mut Net, parent: CellId) {
        let children = self.searching.iter().copied().filter(|&cell| tree::parent(cell) == Some(parent));
        for child in children.collect::<Vec<_>>() {
            self.ask_parent(net, child);
        }
    }

    pub fn wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER)
    }

    pub fn tend(&mut self, net: &mut Net) {
        self.wake = None;
        for cell in self.searching.clone() {
            self.run_round(net, cell);
        }
    }

    fn route(&mut self, net: &Net, cell: CellId) -> &mut Route {
        if self.routes.len() >= MAX_ROUTES && !self.routes.contains_key(&cell) {
            let idle = self.routes.iter().filter(|(_, route)| route.search.is_none());
            if let Some((&oldest, _)) = idle.min_by_key(|(_, route)| route.used) {
                self.routes.remove(&oldest);
            }
        }
        let route = self.routes.entry(cell).or_default();
        route.used = net.now;
        route
    }

    fn search(&mut self, net: &mut Net, cell: CellId, needed: bool) {
        let now = net.now;
        let awaits_call = self.crowd.as_mut().is_some_and(|crowd| crowd.cell == cell && !crowd.has_waited(net));
        if awaits_call || !net.world.contains(cell) || self.searching.len() >= MAX_ROUTES {
            return;
        }
        let route = self.route(net, cell);
        let idle = route.search.is_none();
        let fresh = Search { round: 0, next: now, until: now, lookup: Lookup::NotBefore(now), needed, answered: 0 };
        let search = route.search.get_or_insert(fresh);
        (search.until, search.needed) = (now + INTEREST, search.needed || needed);
        if idle {
            self.searching.push(cell);
            self.run_round(net, cell);
        }
    }

    fn end_search(&mut self, net: &mut Net, cell: CellId) {
        let Some(search) = self.routes.get_mut(&cell).and_then(|route| route.search.take()) else { return };
        if let Lookup::Running(lookup) = search.lookup {
            net.end_lookup(lookup);
        }
        self.searching.retain(|&searched| searched != cell);
    }

    fn run_round(&mut self, net: &mut Net, cell: CellId) {
        let Some(Route { hint, search: Some(search), .. }) = self.routes.get_mut(&cell) else { return };
        if net.now >= search.until {
            return self.end_search(net, cell);
        }
        let due = net.now >= search.next;
        if due {
            // Idle curiosity begins with the coordinator alone.
            let doubt = search.needed || search.round > 0;
            let members = if doubt || hint.coordinator.is_none() { ASKED_A_ROUND.min(hint.voters.len()) } else { 0 };
            let others = hint.voters.iter().cycle().skip(search.round as usize * members).take(members);
            let roster = if hint.voters.len() < ASKED_A_ROUND || doubt && search.round % 4 == 3 {
                Index(0)
            } else {
                hint.roster
            };
            let own = (search.round == 0).then_some(net.me);
            for asked in
                hint.coordinator.iter().chain(others.filter(|&&voter| Some(voter) != hint.coordinator)).chain(&own)
            {
                net.send(asked, Message::Route(cell, RouteTalk::Where { doubt, roster }));
            }

            let lost = hint.voters.is_empty() && (hint.coordinator.is_none() || search.round > 0);
            let hopeless = search.round >= search.answered + 3 || search.round % 8 == 7;
            if (lost || hopeless) && matches!(search.lookup, Lookup::NotBefore(time) if net.now >= time) {
                search.lookup = Lookup::Running(net.look_up(Quest::Route(cell)));
            }
            search.next = net.now + (ROUND + ROUND * search.round / 4).min(SLOWEST_ROUND);
            search.round += 1;
        }
        self.wake = Some(self.wake.map_or(search.next, |wake| wake.min(search.next)));
        if due {
            self.ask_parent(net, cell);
        }
    }

    /// Asks for the birth of a cell that is needed and has not been found.
    fn ask_parent(&mut self, net: &mut Net, cell: CellId) {
        let unborn =
            |route: &Route| route.missed.is_some() && route.search.as_ref().is_some_and(|search| search.needed);
        if let Some(parent) = tree::parent(cell).filter(|_| self.routes.get(&cell).is_some_and(unborn))
            && self.petition(net, parent, Petition::Beget(cell))
            && self.routes[&cell].search.as_ref().is_some_and(|search| search.round % 4 == 3)
        {
            self.doubt(net, parent);
        }
    }
}
