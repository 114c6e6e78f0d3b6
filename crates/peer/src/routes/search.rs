//! Searching for a cell's coordinator, in rounds: among its known members, and then through the overlay.

use std::time::Duration;

use wire::{CellId, Index, Time};

use super::signposts::CROWDED_ROUND;
use super::{INTEREST, Lookup, MAX_ROUTES, Route, Routes, Search};
use crate::message::{Message, RouteTalk};
use crate::net::{Net, Quest};

/// Between rounds of asking, at first. An election takes about this long.
pub(super) const ROUND: Duration = Duration::from_millis(300);
/// Rounds slow down to this for a cell that stays silent.
const SLOWEST_ROUND: Duration = Duration::from_secs(2);
pub(super) const ASKED_A_ROUND: usize = 3;

impl Search {
    /// The next round that needs a lookup begins another.
    pub(super) fn stop_lookup(&mut self, net: &mut Net) {
        if let Lookup::Running(lookup) = self.lookup {
            self.lookup = Lookup::NotBefore(net.now);
            net.end_lookup(lookup);
        }
    }
}

impl Routes {
    pub fn on_lookup_refused(&mut self, now: Time, cell: CellId) {
        let search = self.routes.get_mut(&cell).and_then(|route| route.search.as_mut());
        search.into_iter().for_each(|search| search.lookup = Lookup::NotBefore(now + ROUND));
    }

    pub fn wake(&self) -> Time {
        self.wake.unwrap_or(Time::NEVER)
    }

    pub fn tend(&mut self, net: &mut Net) {
        self.wake = None;
        self.claims.expire(net.now);
        for cell in self.searching.clone() {
            self.run_round(net, cell);
        }
    }

    pub(super) fn may_search(&mut self, net: &Net, cell: CellId) -> bool {
        let lateness = self.lateness(net, cell);
        self.crowd.as_mut().is_none_or(|crowd| crowd.cell != cell || crowd.has_waited(net, lateness))
    }

    /// For a cell that nobody is waiting for.
    pub fn search(&mut self, net: &mut Net, cell: CellId) {
        if self.may_search(net, cell) {
            self.open_search(net, cell, false, 0);
        }
    }

    /// Begins at `round`, if no search is under way. Round 0 is at once, and asks the coordinator.
    pub(super) fn open_search(&mut self, net: &mut Net, cell: CellId, needed: bool, round: u32) {
        let now = net.now;
        // Those that others prompt must not keep out one that somebody waits for.
        let room = if needed { 2 * MAX_ROUTES } else { MAX_ROUTES };
        if !net.world.contains(cell) || self.searching.len() >= room {
            return;
        }
        let route = self.route(net, cell);
        let idle = route.search.is_none();
        let lookup = Lookup::NotBefore(now);
        let fresh = Search {
            round,
            asked: now,
            next: now + ROUND * round,
            until: now,
            lookup,
            leads: Vec::new(),
            needed,
            is_check: false,
            answered: 0,
            seconded: 0,
        };
        let search = route.search.get_or_insert(fresh);
        (search.until, search.needed) = (now + INTEREST, search.needed || needed);
        if idle {
            self.searching.push(cell);
            self.run_round(net, cell);
        }
    }

    pub(super) fn end_search(&mut self, net: &mut Net, cell: CellId) {
        let Some(route) = self.routes.get_mut(&cell) else { return };
        let Some(mut search) = route.search.take() else { return };
        route.takes_directions = false;
        search.stop_lookup(net);
        self.searching.retain(|&searched| searched != cell);
    }

    fn run_round(&mut self, net: &mut Net, cell: CellId) {
        let (spares_hosts, spares_coordinator) =
            (self.spares_hosts(net.now, cell), self.spares_coordinator(net.now, cell));
        let Some(Route { hint, vouched_until, is_witnessed, teller, takes_directions, search: Some(search), .. }) =
            self.routes.get_mut(&cell)
        else {
            return;
        };
        if net.now >= search.until {
            return self.end_search(net, cell);
        }
        // The questions would only wait, and each would be a handshake more.
        let starvation = hint.coordinator.map(|it| net.links.starvation_with(net.now, it.id)).unwrap_or_default();
        let is_unsent = net.now - search.asked < net.links.lookup_delay(net.now).max(starvation);
        // Among friends it is dials to the absent that wait, and a question to those who are here needs none.
        let needs_no_dial = || {
            let mut members = hint.coordinator.iter().chain(&hint.voters);
            net.is_small_world() && !hint.voters.is_empty() && members.all(|it| net.round_trips_to(it) == 1)
        };
        let is_overdue = search.needed && net.now - search.asked > SLOWEST_ROUND;
        let is_held = is_unsent && !(is_overdue && needs_no_dial());
        if net.now >= search.next && (spares_hosts || search.round > 0 && (net.is_backed_up() || is_held)) {
            search.next = net.now + ROUND;
        }
        let due = net.now >= search.next;
        if due {
            net.name_go_betweens(hint);
            // Idle curiosity begins with the coordinator alone.
            let doubt = search.needed || search.round > 0;
            let hearsay = net.now >= *vouched_until;
            let members = if doubt || spares_coordinator || hint.coordinator.is_none() {
                ASKED_A_ROUND.min(hint.voters.len())
            } else {
                0
            };
            let others = hint.voters.iter().cycle().skip(search.round as usize * members).take(members);
            let config = if hearsay || hint.voters.len() < ASKED_A_ROUND || doubt && search.round % 4 == 3 {
                Index(0)
            } else {
                hint.config
            };
            // Our own replica may have come to life since, or been handed the cell, and no other host may be there to say so.
            let own = (search.round == 0 || net.is_small_world() || hint.voters.is_empty()).then_some(net.me);
            let payer = teller.filter(|_| (hearsay || *is_witnessed) && self.claims.are_about(cell));
            let coordinator = hint.coordinator.filter(|_| !spares_coordinator);
            for asked in coordinator.iter().chain(others.filter(|&&voter| Some(voter) != hint.coordinator)).chain(&own)
            {
                let config = if *is_witnessed && asked.id == net.me.id { Index(0) } else { config };
                if payer.is_none_or(|payer| self.tellers.may_ask(net, payer, asked.id)) {
                    net.send(asked, Message::Route(cell, RouteTalk::Where { doubt, config }));
                }
            }

            let lost = hint.voters.is_empty() && (hint.coordinator.is_none() || search.round > 0);
            let hopeless = !is_unsent && (search.round >= search.answered + 3 || search.round % 8 == 7);
            if (lost || hopeless) && matches!(search.lookup, Lookup::NotBefore(time) if net.now >= time) {
                let quest = if *takes_directions { Quest::Way(cell) } else { Quest::Route(cell) };
                search.lookup = Lookup::Running(net.look_up(quest));
            }
            let least = if spares_coordinator { CROWDED_ROUND } else { ROUND };
            search.next = net.now + (ROUND + ROUND * search.round / 4).clamp(least, SLOWEST_ROUND);
            (search.asked, search.round) = (net.now, search.round + 1);
        }
        self.wake = Some(self.wake.map_or(search.next, |wake| wake.min(search.next)));
        if due {
            self.ask_parent(net, cell);
        }
    }
}
