//! Short cuts to a cell, on the word of somebody who does not host it. A wrong one costs a handshake and a second.

use wire::{CellId, Contact};

use super::{Route, Routes};
use crate::message::{Hint, Message, RouteTalk};
use crate::net::Net;
use crate::sizes::SHED_FLOOR;

impl Routes {
    /// Tells `asker` the way to a cell, and says whether it is known.
    pub fn give_directions(&self, net: &mut Net, cell: CellId, asker: &Contact) -> bool {
        let Some(hint) = self.hint(cell).filter(|hint| hint.coordinator.is_some()) else { return false };
        net.show_lineage(link::Class::Event, asker);
        net.send(asker, Message::Route(cell, RouteTalk::Here(hint.clone().into_hearsay())));
        true
    }

    /// Somebody has given directions. A lookup that has only begun is put off until they have been tried, since a newcomer's
    /// other lookups wait for the same uplink.
    pub fn on_directions(&mut self, net: &mut Net, cell: CellId) {
        if let Some(Route { hint, search: Some(search), .. }) = self.routes.get_mut(&cell)
            && hint.coordinator.is_some()
            && hint.voters.len() >= SHED_FLOOR
            && search.round <= 2
        {
            search.stop_lookup(net);
        }
    }

    /// Calls the coordinator that `teller` names, and a second witness at the same time.
    pub fn follow(&mut self, net: &mut Net, cell: CellId, teller: Contact, hint: Hint) {
        self.learn(net, cell, teller, hint.into_hearsay());
        self.search(net, cell);
        if let Some(hint) = self.hint(cell).filter(|_| self.vouched(net.now, cell).is_none()).cloned() {
            self.seek_second(net, cell, teller.id, &hint);
        }
    }

    /// The same for the route that an earlier run had.
    pub fn recall(&mut self, net: &mut Net, cell: CellId, mut hint: Hint) {
        hint.tidy();
        self.merge(net, cell, net.me.id, hint.clone().into_hearsay());
        self.search(net, cell);
        self.seek_second(net, cell, net.me.id, &hint);
    }

    /// Asks for the cell's birth without waiting for a lookup to miss it. Its parent knows if that is needless.
    pub fn presume_unborn(&mut self, net: &mut Net, cell: CellId) {
        let route = self.route(net, cell);
        if route.hint.voters.is_empty() && (route.missed.is_none() || route.search.is_none()) {
            route.missed = Some(net.now);
            self.doubt(net, cell);
            self.ask_parent(net, cell);
        }
    }

    pub fn stop_seeking(&mut self, net: &mut Net, cell: CellId) {
        if !self.claims.are_about(cell) {
            self.end_search(net, cell);
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{Epoch, Index, PeerId};

    use super::*;

    fn group(first: u8) -> Hint {
        let voters =
            Vec::from_iter((first..first + 9).map(|it| Contact::new(PeerId([it; 32]), ([10, 0, 0, it], 1).into())));
        Hint { config: Index(1), voters: voters.clone(), ..Hint::of_coordinator(Epoch(1), voters[0]) }
    }

    #[test]
    fn a_parents_coordinator_is_heeded_about_its_newborn_though_it_has_shown_no_lineage_and_a_stranger_is_not() {
        let (net, mut routes, parent) = (&mut Net::of_a_lone_peer(), Routes::default(), group(10));
        routes.vouch(net, CellId(0), parent.voters[1].id, parent.clone());
        for (teller, is_heeded) in [(group(50).voters[0], false), (parent.voters[0], true)] {
            routes.learn(net, CellId(1), teller, group(30).into_hearsay());
            assert_eq!(routes.coordinator(CellId(1)).is_some(), is_heeded);
        }
    }
}
