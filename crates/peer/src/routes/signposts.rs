//! Keeping a rush of travellers off a cell's hosts.
//!
//! All lookups for a cell end at the same few peers, and each asker then wants two of them as witnesses. That is some 10 KB for a
//! traveller, whether it is let in or not. So a peer that is often asked the way to one cell becomes a *signpost*: it names the
//! coordinator in a few bytes, and that ends the lookup. One that does not host the cell asks the coordinator once a second. The
//! more lookups there are, the farther from the key they end, so no peer's share of them grows with the rush.
//!
//! A signpost's word is hearsay, and marks the route as *crowded*. The traveller then asks nobody, and calls the coordinator only
//! once it has been let in. Its source makes the offer, and hears witnesses only when that is taken or has waited. They are followers.
//!
//! Only a search's first lookup for a destination takes directions. A false signpost thus costs it a second or two, and hides no host
//! from a lookup on which belief rests. `journal/signposts.md` has the measurements.

use std::cmp::Reverse;
use std::time::Duration;

use wire::{CellId, Contact, Time};

use super::Routes;
use super::search::{ASKED_A_ROUND, ROUND};
use crate::message::{Hint, Message, RouteTalk};
use crate::net::Net;

/// A cell is in demand once it has been asked for more than once in this long, for as long as the second figure.
const IN_DEMAND: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));
/// Each has a signpost ask a question a second.
const MAX_CELLS: usize = 4;
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A signpost names no coordinator that has been silent for longer.
const FRESH_FOR: Duration = Duration::from_secs(3);
/// Between the rounds of a search for a crowded cell: time for an offer and its repeat to be answered.
pub(super) const CROWDED_ROUND: Duration = Duration::from_secs(1);
/// Until a traveller who was refused has tried again.
const CROWDED_FOR: Duration = Duration::from_secs(10);
/// Beside the coordinator.
const GO_BETWEENS: usize = 2;

/// The cells that this peer has lately been asked the way to.
#[derive(Default)]
pub(super) struct Demand(Vec<Sought>);

struct Sought {
    cell: CellId,
    /// Each question puts this off.
    until: Time,
    ask_at: Time,
}

impl Demand {
    fn count(&mut self, now: Time, cell: CellId) {
        self.0.retain(|it| now < it.until);
        if self.0.iter().all(|it| it.cell != cell) {
            self.0.sort_unstable_by_key(|it| Reverse(it.until));
            self.0.truncate(MAX_CELLS - 1);
            self.0.push(Sought { cell, until: now, ask_at: now });
        }
        for sought in self.0.iter_mut().filter(|it| it.cell == cell) {
            sought.until = (sought.until + IN_DEMAND.0).min(now + 3 * IN_DEMAND.1);
        }
    }

    fn of(&mut self, now: Time, cell: CellId) -> Option<&mut Sought> {
        self.0.iter_mut().find(|it| it.cell == cell && it.until - now > IN_DEMAND.1)
    }
}

/// The coordinator that `hint` names, and the strongest voters through whom anybody could reach it.
pub(crate) fn directions(net: &Net, hint: &Hint) -> Option<Hint> {
    let coordinator = hint.coordinator.filter(|_| !hint.is_stranded())?;
    let mut voters = Vec::from_iter(hint.voters.iter().copied().filter(|it| it.id != coordinator.id));
    voters.sort_by_key(|it| (it.via.is_some(), Reverse(net.vitals(it.id).uplink_kbit)));
    voters.truncate(GO_BETWEENS);
    Some(Hint { voters, ..Hint::of_coordinator(hint.epoch, coordinator) })
}

impl Routes {
    /// Takes a lookup's question, and returns the directions that are to stand for its answer. `hosted` is our own replica's word.
    pub fn signpost(
        &mut self,
        net: &mut Net,
        cell: CellId,
        hosted: Option<&Hint>,
        takes_directions: bool,
    ) -> Option<Hint> {
        if takes_directions && net.world.contains(cell) {
            self.demand.count(net.now, cell);
        }
        let sought = self.demand.of(net.now, cell);
        if let Some(hosted) = hosted {
            // The whole answer would come too late, and silence would have the question repeated.
            let is_enough = takes_directions || net.is_behind_with_lookups();
            return directions(net, hosted).filter(|_| sought.is_some() && is_enough);
        }
        if !takes_directions {
            return None;
        }
        if self.crowd.as_ref().is_some_and(|it| it.cell == cell && it.is_in_play(net.now)) {
            return directions(net, self.hint(cell)?);
        }
        let sought = sought?;
        let route = self.routes.get(&cell).filter(|it| net.now - it.confirmed < FRESH_FOR);
        let fresh = route.and_then(|it| directions(net, &it.hint));
        if net.now >= sought.ask_at {
            sought.ask_at = net.now + ASK_EVERY;
            match fresh.as_ref().and_then(|it| it.coordinator) {
                Some(coordinator) => net.send(&coordinator, Message::Route(cell, RouteTalk::WhichWay)),
                None => {
                    self.head_for(net, cell);
                    self.search(net, cell);
                }
            }
        }
        fresh
    }

    /// A traveller is bound for this cell, so the lookup that is about to begin may end at a signpost.
    pub fn head_for(&mut self, net: &Net, cell: CellId) {
        if net.is_large_world() && net.world.contains(cell) && self.coordinator(cell).is_none() {
            let route = self.route(net, cell);
            route.takes_directions = route.search.is_none();
        }
    }

    /// A peer whom a lookup has asked has given directions.
    pub(super) fn on_signpost(&mut self, net: &mut Net, cell: CellId, teller: Contact, hint: Hint) {
        let is_first = self.coordinator(cell).is_none();
        let route = self.route(net, cell);
        let was_asked_for = std::mem::take(&mut route.takes_directions);
        if was_asked_for {
            (route.crowded_until, route.missed) = (net.now + CROWDED_FOR, None);
            route.quiet_until = net.now + CROWDED_ROUND;
            if is_first {
                route.confirmed = net.now;
            }
        }
        self.weigh(net, cell, teller, hint, !net.lineages.is_expelled(teller.id));
        let Some(search) = self.routes.get_mut(&cell).and_then(|it| it.search.as_mut()) else { return };
        if was_asked_for {
            search.stop_lookup(net);
            // If the coordinator stays silent, one round asks those who were named, and the next looks again.
            search.round = search.round.max(ASKED_A_ROUND as u32 - 1);
            if !search.needed && !self.needs_witnesses(cell) {
                self.end_search(net, cell);
            }
        }
    }

    /// The cell's coordinator has said so.
    pub fn note_crowding(&mut self, net: &Net, cell: CellId) {
        if net.is_large_world() {
            self.route(net, cell).crowded_until = net.now + CROWDED_FOR;
        }
    }

    pub fn is_crowded(&self, now: Time, cell: CellId) -> bool {
        self.routes.get(&cell).is_some_and(|route| now < route.crowded_until)
    }

    /// Counts an offer that has come to a host that does not coordinate, and says whether many are on their way.
    pub fn is_one_of_many(&mut self, net: &Net, cell: CellId) -> bool {
        self.demand.count(net.now, cell);
        net.is_large_world() && self.demand.of(net.now, cell).is_some()
    }

    fn needs_witnesses(&self, cell: CellId) -> bool {
        self.claims.are_about(cell) || self.owed.iter().any(|it| it.source == cell)
    }

    /// Whether the coordinator is to be left out of a search. An offer reaches it anyway.
    pub(super) fn spares_coordinator(&self, now: Time, cell: CellId) -> bool {
        let has_followers = self.hint(cell).is_some_and(|it| it.voters.len() >= GO_BETWEENS);
        self.is_crowded(now, cell) && has_followers && self.crowd.as_ref().is_none_or(|it| it.cell != cell)
    }

    /// Whether nobody is to be asked about the cell for now.
    pub(super) fn spares_hosts(&self, now: Time, cell: CellId) -> bool {
        let is_quiet = self.routes.get(&cell).is_some_and(|it| now < it.quiet_until && now >= it.vouched_until);
        is_quiet && !self.needs_witnesses(cell)
    }

    /// A claim is about to be looked into. If the search was holding back, it goes on from here.
    pub(super) fn resume_search(&mut self, now: Time, cell: CellId) {
        if self.spares_hosts(now, cell)
            && let Some(search) = self.routes.get_mut(&cell).and_then(|it| it.search.as_mut())
        {
            (search.round, search.next) = (search.round.max(1), now + ROUND);
            search.answered = search.round;
        }
    }
}

#[cfg(test)]
mod tests {
    use wire::{Epoch, Index, PeerId};

    use super::*;
    use crate::net::Quest;

    const CELL: CellId = CellId(0);

    fn group() -> Hint {
        let voters = Vec::from_iter((10..19).map(|it| Contact::new(PeerId([it; 32]), ([10, 0, 0, it], 1).into())));
        Hint { config: Index(1), voters: voters.clone(), ..Hint::of_coordinator(Epoch(1), voters[0]) }
    }

    /// What the last of so many questions, a tenth of a second apart, is answered with.
    fn ask(routes: &mut Routes, net: &mut Net, hosted: Option<&Hint>, count: usize) -> Option<Hint> {
        let mut answer = None;
        for _ in 0..count {
            net.now += Duration::from_millis(100);
            answer = routes.signpost(net, CELL, hosted, true);
        }
        answer
    }

    #[test]
    fn a_host_gives_directions_only_while_many_ask_and_only_to_those_who_take_them() {
        let (net, routes, hosted) = (&mut Net::of_a_lone_peer(), &mut Routes::default(), group());
        assert_eq!(ask(routes, net, Some(&hosted), 3), None);
        let way = ask(routes, net, Some(&hosted), 10).unwrap();
        assert_eq!((way.coordinator, way.voters.len(), way.is_hearsay()), (hosted.coordinator, GO_BETWEENS, true));
        assert_eq!(routes.signpost(net, CELL, Some(&hosted), false), None);
        net.now += Duration::from_secs(3);
        assert_eq!(ask(routes, net, Some(&hosted), 1), None);
    }

    #[test]
    fn another_peer_looks_the_cell_up_and_names_its_coordinator_only_while_that_answers() {
        let (net, routes, hosted) = (&mut Net::of_a_lone_peer(), &mut Routes::default(), group());
        net.now += Duration::from_secs(60);
        assert_eq!(ask(routes, net, None, 10), None);
        assert!(!net.quests.is_empty());
        routes.on_found(net, CELL, hosted.voters[0], directions(net, &hosted).unwrap());
        assert_eq!(ask(routes, net, None, 1).unwrap().coordinator, hosted.coordinator);
        assert_eq!(ask(routes, net, None, 40), None);
    }

    #[test]
    fn a_signpost_whose_coordinator_is_silent_is_followed_by_a_lookup_that_takes_no_directions() {
        let (net, routes, lie) = (&mut Net::of_a_lone_peer(), &mut Routes::default(), group());
        routes.route(net, CELL).takes_directions = true;
        routes.doubt(net, CELL);
        assert!(matches!(Vec::from_iter(net.quests.values())[..], [Quest::Way(CELL)]));
        routes.on_found(net, CELL, lie.voters[0], directions(net, &lie).unwrap());
        let (began, sent) = (net.now, net.sent);
        while net.quests.is_empty() && net.now - began < Duration::from_secs(3) {
            assert!(net.sent == sent || net.now - began >= CROWDED_ROUND);
            net.now += Duration::from_millis(50);
            routes.tend(net);
            // A search holds back while its questions have not left.
            net.links.tick(net.now);
            net.links.flush(net.now).for_each(drop);
        }
        assert!(matches!(Vec::from_iter(net.quests.values())[..], [Quest::Route(CELL)]));
        assert!(routes.vouched(net.now, CELL).is_none() && net.now - began < Duration::from_millis(2500));
    }
}
