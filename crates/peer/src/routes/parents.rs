//! Asking the parent about a cell that no lookup has found.
//!
//! A cell that is needed is born. One that only an expelled peer claims to host is not, but nor is that peer believed if the
//! cell, or any above it, is unborn.

use std::time::Duration;

use group::Era;
use wire::{CellId, Contact, Time};

use super::{LOOK_AGAIN, Lookup, Route, Routes, Search, UNLED_FOR};
use crate::cell::tree;
use crate::message::{CellRequest, Hint, Message};
use crate::net::Net;

/// Longer than it takes to ask again.
const DISOWNED_FOR: Duration = Duration::from_secs(30);

impl Routes {
    /// A cell that is born anew counts its configurations from the start. So a route that leads only to what is left of
    /// its first birth lapses against witnesses of a group that runs.
    pub(super) fn yield_to_a_later_era(&mut self, now: Time, cell: CellId, hint: &Hint) {
        if let Some(Route { hint: known, vouched_until, .. }) = self.routes.get_mut(&cell)
            && known.coordinator.is_none()
            && (known.is_stranded() || known.voters.is_empty())
            && hint.coordinator.is_some()
            && hint.config < known.config
            && Era::of(hint.epoch) > Era::of(known.epoch)
        {
            *vouched_until = now;
        }
    }

    pub fn on_lookup_done(&mut self, net: &mut Net, cell: CellId, closest: Vec<Contact>) {
        let met = !closest.is_empty();
        self.weigh_lone_witnesses(net, cell, met);
        let Some(route) = self.routes.get_mut(&cell) else { return };
        route.takes_directions = false;
        let Some(search) = &mut route.search else { return };
        (search.lookup, search.leads) = (Lookup::NotBefore(net.now + LOOK_AGAIN), closest);
        if met {
            route.unled_until = net.now + UNLED_FOR;
        }
        // After a loss, those who answered may have had copies that they have since given up.
        let has_vanished = route.hint.voters.is_empty()
            && route.hint.coordinator.is_none()
            && self.eras.latest_hosted() > Era::default();
        if search.answered == 0 || has_vanished {
            route.missed = Some(net.now);
            self.has_missed_any |= met;
            if search.needed || search.is_check { self.ask_parent(net, cell) } else { self.end_search(net, cell) }
        }
    }

    /// The way to `parent` has been found, so requests for its children can go.
    pub fn on_routed(&mut self, net: &mut Net, parent: CellId) {
        let children = self.searching.iter().copied().filter(|&cell| tree::parent(cell) == Some(parent));
        for child in children.collect::<Vec<_>>() {
            self.ask_parent(net, child);
        }
    }

    /// Asks for the birth of a cell that is needed and has not been found.
    pub(super) fn ask_parent(&mut self, net: &mut Net, cell: CellId) {
        self.check_birth(net, cell);
        let unborn =
            |route: &Route| route.missed.is_some() && route.search.as_ref().is_some_and(|search| search.needed);
        if let Some(parent) = tree::parent(cell).filter(|_| self.routes.get(&cell).is_some_and(unborn))
            && let leads = self.leads(net, cell)
            && self.request(net, parent, CellRequest::CreateChild(cell, leads))
            && self.routes[&cell].search.as_ref().is_some_and(|search| search.round % 4 == 3)
        {
            self.doubt(net, parent);
        }
    }

    fn leads(&self, net: &Net, cell: CellId) -> Vec<Contact> {
        match self.routes.get(&cell).and_then(|route| route.search.as_ref()) {
            Some(Search { lookup: Lookup::Running(lookup), .. }) => net.overlay.leads(*lookup),
            search => search.map(|it| it.leads.clone()).unwrap_or_default(),
        }
    }

    /// A traveller waits for this cell. If nothing is known of it, it is looked for and asked for at the same time.
    pub fn seek_destination(&mut self, net: &mut Net, cell: CellId) {
        if self.hint(cell).is_none_or(|hint| hint.coordinator.is_none() && hint.voters.is_empty()) {
            // Each player's home has had its parent born, so among many that is seldom missing too.
            let is_sparse = net.overlay.population() < 3 * u64::from(tree::parents(&net.world));
            for (_, child) in tree::births(cell).take(if is_sparse { usize::MAX } else { 1 }) {
                self.presume_unborn(net, child);
            }
        }
    }

    /// Asks, once, for the birth of a cell that a lookup has missed and that nobody waits for yet.
    pub fn foresee(&mut self, net: &mut Net, cell: CellId) {
        let route = self.route(net, cell);
        if route.missed.is_some() && route.hint.voters.is_empty() && !std::mem::replace(&mut route.is_foreseen, true) {
            self.presume_unborn(net, cell);
        }
    }

    fn check_birth(&mut self, net: &mut Net, cell: CellId) {
        let is_due = |it: &Route| it.missed.is_some() && it.search.as_ref().is_some_and(|it| it.is_check && !it.needed);
        let Some(parent) = tree::parent(cell).filter(|_| self.routes.get(&cell).is_some_and(is_due)) else { return };
        if let Some(coordinator) = self.coordinator(parent) {
            net.send(&coordinator, Message::Request(parent, CellRequest::IsBorn(cell)));
        }
        self.search(net, parent);
        self.routes.get_mut(&parent).and_then(|it| it.search.as_mut()).into_iter().for_each(|it| it.is_check = true);
    }

    /// One voter of the parent could name anybody, so the founders must still bear witness themselves.
    pub fn on_born(&mut self, net: &mut Net, teller: Contact, parent: CellId, child: CellId, founders: Hint) {
        if tree::parent(child) == Some(parent) && self.routes.get(&child).is_some_and(|it| it.missed.is_some()) {
            self.has_missed_any = true;
            self.follow(net, child, teller, founders);
        }
    }

    /// `parent` says that it has no such child.
    pub fn on_unborn(&mut self, now: Time, parent: CellId, child: CellId) {
        if let Some(route) = self.routes.get_mut(&child).filter(|_| tree::parent(child) == Some(parent)) {
            route.disowned_until = now + DISOWNED_FOR;
        }
    }

    pub(super) fn is_unborn(&self, now: Time, cell: CellId) -> bool {
        let mut line = std::iter::successors(Some(cell), |&cell| tree::parent(cell));
        line.any(|cell| self.routes.get(&cell).is_some_and(|route| now < route.disowned_until))
    }
}
