//! Finding a cell's coordinator: from memory, else from its members, else through the overlay.
//!
//! When a lookup finds nothing, that is no reason to create the cell, only to ask its parent, which alone knows.
//!
//! A route also says who may *speak for* its cell. It begins as hearsay, which is good enough to send to: a wrong route
//! costs a round trip, since only a real coordinator can commit. It is *vouched for* once two witnesses agree (see
//! `witnesses`). From then on only the voters that it names can change it, or two witnesses of a later configuration. A
//! message from anybody else is held (see `claims`) while the cell is asked about its sender.
//!
//! Even hearsay is dialled and sent requests, so it is not taken from everybody, nor without end (see `tellers`).

mod claims;
mod crowd;
mod directions;
mod endorsing;
mod eras;
mod evictions;
mod parents;
mod search;
mod signers;
mod signposts;
mod tellers;
mod trust;
mod witnesses;

use std::time::Duration;

use group::{Era, Standing};
use overlay::LookupId;
use wire::{CellId, Contact, Epoch, Index, Map, PeerId, Time};

use self::claims::Claims;
pub(crate) use self::crowd::Company;
use self::crowd::Crowd;
pub(crate) use self::endorsing::vouch_with_us;
use self::endorsing::{Endorsements, Owed};
use self::eras::Eras;
use self::evictions::Evictions;
use self::signposts::Demand;
pub(crate) use self::signposts::directions;
use self::tellers::Tellers;
use self::witnesses::Witnesses;
pub(crate) use self::witnesses::{is_near, may_second};
use crate::cell::Signers;
use crate::message::{CellRequest, Hint, InviteRequest, Message, RouteTalk, Stall};
use crate::net::{Net, Signal};

/// A search ends when nobody has wanted the cell for this long.
const INTEREST: Duration = Duration::from_secs(5);
/// Between lookups for one cell.
const LOOK_AGAIN: Duration = Duration::from_secs(3);
/// A neighbour that could not be found is probably unborn. Idle curiosity waits this long to look again.
const UNBORN: Duration = Duration::from_secs(120);
/// A coordinator that has answered a doubt is not doubted again for this long.
const TRUST: Duration = Duration::from_millis(1500);
/// A cell counts as without a coordinator for this long after a lookup has found none. A frozen cell's voter asks more often.
const UNLED_FOR: Duration = Duration::from_secs(30);
/// A search asks every voter again within this long.
const STALL_LASTS: Duration = Duration::from_secs(7);
const MAX_ROUTES: usize = 256;

#[derive(Default)]
pub(crate) struct Routes {
    routes: Map<CellId, Route>,
    evictions: Evictions,
    searching: Vec<CellId>,
    claims: Claims,
    owed: Vec<Owed>,
    demand: Demand,
    pub(super) tellers: Tellers,
    pub eras: Eras,
    wake: Option<Time>,
    crowd: Option<Crowd>,
    /// In this run a lookup has met peers, and none that hosted its cell.
    pub has_missed_any: bool,
}

#[derive(Default)]
struct Route {
    hint: Hint,
    /// Who has last named somebody in it.
    teller: Option<PeerId>,
    /// After this, `hint` is hearsay.
    vouched_until: Time,
    /// It rests on witnesses, and our own replica has not borne it out.
    is_witnessed: bool,
    renew_at: Time,
    signers: Signers,
    seek_signers_at: Time,
    endorsements: Option<Box<Endorsements>>,
    witnesses: Option<Box<Witnesses>>,
    /// One who has been expelled and seems to be all that hosts the cell. Until then it may invite us, and nothing else.
    expelled_host: Option<Box<(PeerId, Time)>>,
    /// A request has been kept back until the coordinator has shown its lineage.
    has_withheld: bool,
    used: Time,
    trusted_until: Time,
    /// When its coordinator last said that it is that, or was first heard of.
    confirmed: Time,
    /// Its next lookup, or the one under way, ends at a signpost.
    takes_directions: bool,
    crowded_until: Time,
    /// Until then a signpost's word is tried, and nobody is asked.
    quiet_until: Time,
    /// When a lookup last ended without a trace of the cell.
    missed: Option<Time>,
    /// Its birth has been asked for ahead of need.
    is_foreseen: bool,
    unled_until: Time,
    /// Its parent has said that it is unborn.
    disowned_until: Time,
    search: Option<Search>,
    /// Why it saves nothing, by the word of a member, and until when that holds. It is only for telling people.
    stall: Option<Box<(Stall, Time)>>,
}

struct Search {
    round: u32,
    /// When the last round was, and the next will be.
    asked: Time,
    next: Time,
    until: Time,
    lookup: Lookup,
    /// Where the last lookup ended.
    leads: Vec<Contact>,
    /// Somebody is waiting, so the cell should be born if it never was.
    needed: bool,
    /// An expelled peer claims to host it or a cell below, so we would know if it was ever born.
    is_check: bool,
    /// The last round in which a member answered.
    answered: u32,
    /// The last round in which others were asked to second a witness.
    seconded: u32,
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

    pub fn stall(&self, now: Time, cell: CellId) -> Option<&Stall> {
        self.routes.get(&cell)?.stall.as_deref().filter(|(_, until)| now < *until).map(|(stall, _)| stall)
    }

    pub fn on_stalled(&mut self, now: Time, cell: CellId, teller: PeerId, stall: Stall) {
        let is_better = self.stall(now, cell).is_none_or(|known| known.weight() <= stall.weight());
        if let Some(route) =
            self.routes.get_mut(&cell).filter(|it| stall.is_sound() && is_better && it.hint.names(teller))
        {
            route.stall = Some(Box::new((stall, now + STALL_LASTS)));
        }
    }

    pub fn stand_among(&mut self, company: Option<Company>) {
        let former = self.crowd.take();
        self.crowd = company.and_then(|company| Crowd::of(company, former));
    }

    pub fn is_in_a_crowd(&self) -> bool {
        self.crowd.is_some()
    }

    /// How much longer to wait for the coordinator of our crowd, which says that it is short of processor time. Repeats would take the rest.
    pub fn lateness(&self, net: &Net, cell: CellId) -> Duration {
        match self.coordinator(cell).filter(|it| net.standing(it.id) != Standing::Down) {
            Some(it) if self.crowd.as_ref().is_some_and(|it| it.cell == cell) => net.links.lateness(net.now, it.id),
            Some(it) => net.starvation_with(it.id),
            None => Duration::ZERO,
        }
    }

    /// Whether any route has this peer for a host. Of one that has been expelled, hearsay is not enough.
    pub fn names(&self, net: &Net, peer: PeerId) -> bool {
        self.routes.keys().any(|&cell| self.heeds(net, cell, peer) || self.may_hand_on(net.now, cell, peer))
    }

    pub fn request(&mut self, net: &mut Net, cell: CellId, request: CellRequest) -> bool {
        self.renew(net, cell);
        self.name_go_betweens(net, cell);
        let coordinator = self.coordinator(cell);
        match coordinator.filter(|coordinator| net.standing(coordinator.id) != Standing::Down) {
            // A permit is half of a key to the world, and a letter is for its players. No route is good enough for them.
            Some(coordinator)
                if matches!(request, CellRequest::Invites(_, InviteRequest::Record(_)) | CellRequest::Mail(..))
                    && coordinator.id != net.me.id
                    && !net.lineages.is_admitted(coordinator.id) =>
            {
                self.route(net, cell).has_withheld = true;
                net.ask_lineage(&coordinator)
            }
            Some(coordinator) => net.send(&coordinator, Message::Request(cell, request)),
            None => {
                self.doubt(net, cell);
                return false;
            }
        }
        true
    }

    /// The same, without an acknowledgment by the transport. Its sender must repeat it soon if it goes unanswered.
    pub fn request_once(&mut self, net: &mut Net, cell: CellId, request: CellRequest) -> bool {
        let Some(coordinator) = self.coordinator(cell).filter(|it| net.standing(it.id) == Standing::Up) else {
            return self.request(net, cell, request);
        };
        self.renew(net, cell);
        net.send_once(&coordinator, Message::Request(cell, request));
        true
    }

    /// The cell's coordinator is about to be spoken to, and may be out of direct reach.
    pub fn name_go_betweens(&self, net: &mut Net, cell: CellId) {
        if let Some(hint) = self.hint(cell) {
            net.name_go_betweens(hint);
        }
    }

    /// What was kept back from this peer can go now.
    pub fn on_admitted(&mut self, net: &mut Net, peer: PeerId) {
        let led = self.routes.iter_mut().filter(|(_, route)| route.hint.coordinator.is_some_and(|it| it.id == peer));
        let withheld = led.filter_map(|(&cell, route)| std::mem::take(&mut route.has_withheld).then_some(cell));
        net.signals.extend(withheld.map(Signal::Routed));
    }

    pub fn doubt(&mut self, net: &mut Net, cell: CellId) {
        // A coordinator that is only slow must not be made slower by everybody's asking after it.
        let starvation = self.coordinator(cell).map(|it| net.links.starvation_with(net.now, it.id)).unwrap_or_default();
        let trusted = self.routes.get(&cell).is_some_and(|route| net.now < route.trusted_until + starvation);
        match self.coordinator(cell) {
            Some(coordinator) if trusted && net.standing(coordinator.id) == Standing::Up => {}
            coordinator if self.may_search(net, cell) => {
                coordinator.inspect(|&coordinator| net.check_coordinator(coordinator));
                self.open_search(net, cell, true, 0);
            }
            _ => self.probe(net, cell),
        }
    }

    /// The coordinator's answer is overdue, perhaps because the way to it is cut.
    pub fn probe(&self, net: &mut Net, cell: CellId) {
        if self.crowd.as_ref().is_none_or(|crowd| !crowd.would_bury(net.now, cell)) {
            self.coordinator(cell).inspect(|&coordinator| net.check_coordinator(coordinator));
        }
    }

    /// Makes sure of the route to a cell that may be needed soon, which also keeps a connection to it open.
    pub fn warm(&mut self, net: &mut Net, cell: CellId) {
        let now = net.now;
        if self.route(net, cell).missed.is_none_or(|missed| now - missed > UNBORN) {
            self.search(net, cell);
        }
    }

    /// Takes in what `teller` says of a cell, for what it is worth.
    pub fn learn(&mut self, net: &mut Net, cell: CellId, teller: Contact, hint: Hint) {
        self.weigh(net, cell, teller, hint, self.heeds(net, cell, teller.id));
    }

    /// The same from one whom a lookup has asked, and so whom the routing tables name.
    pub fn on_found(&mut self, net: &mut Net, cell: CellId, teller: Contact, hint: Hint) {
        if hint.config == Index(0) {
            return self.on_signpost(net, cell, teller, hint);
        }
        self.weigh(net, cell, teller, hint, !net.lineages.is_expelled(teller.id));
    }

    fn merge(&mut self, net: &mut Net, cell: CellId, teller: PeerId, hint: Hint) {
        let firsthand = hint.coordinator.is_some_and(|coordinator| coordinator.id == teller);
        let mut crowd = self.crowd.as_mut().filter(|crowd| crowd.cell == cell);
        crowd.iter_mut().filter(|_| firsthand).for_each(|crowd| crowd.dispel_doubts());
        let awaits_call = crowd.is_some() && !firsthand && !self.searching.contains(&cell);
        let route = self.route(net, cell);
        let vouched = net.now < route.vouched_until;
        let known = &mut route.hint;
        let before = (known.epoch, known.coordinator.map(|coordinator| coordinator.id));

        if hint.config >= known.config && (hint.config > Index(0) || !hint.voters.is_empty()) {
            if !hint.voters.is_empty() {
                (known.config, known.voters, route.teller) = (hint.config, hint.voters, Some(teller));
                known.tidy();
                known.vacant = hint.vacant;
                route.signers.note_size(known);
            }
            known.footing = hint.footing;
        }
        if before.1 == Some(teller) && !firsthand && hint.epoch >= known.epoch {
            known.coordinator = None;
        }
        // An epoch without a coordinator may be a failed candidate's, which the group never hears of.
        if hint.coordinator.is_some()
            && !awaits_call
            && (hint.epoch > known.epoch || hint.epoch == known.epoch && known.coordinator.is_none())
        {
            (known.epoch, known.coordinator, route.teller) = (hint.epoch, hint.coordinator, Some(teller));
        }

        if firsthand && known.epoch == hint.epoch {
            route.confirmed = net.now;
        }
        let confirmed = vouched && firsthand && known.epoch == hint.epoch;
        if confirmed {
            (route.stall, route.unled_until) = (None, Time(0));
        }
        if confirmed && route.search.as_ref().is_some_and(|search| search.needed) {
            route.trusted_until = net.now + TRUST;
        }
        match known.coordinator {
            Some(coordinator) if before != (known.epoch, Some(coordinator.id)) => {
                net.signals.push_back(Signal::Routed(cell));
                if vouched && !confirmed && route.search.is_some() {
                    net.send(
                        &coordinator,
                        Message::Route(cell, RouteTalk::Where { doubt: false, config: known.config }),
                    );
                }
            }
            None if before.1.is_some() && vouched => self.search(net, cell),
            _ => {}
        }
        if confirmed {
            self.end_search(net, cell);
        }
    }

    /// Takes in that `coordinator` has spoken for a cell.
    pub fn learn_coordinator(&mut self, net: &mut Net, cell: CellId, epoch: Epoch, coordinator: Contact) {
        self.learn(net, cell, coordinator, Hint::of_coordinator(epoch, coordinator));
    }

    /// That of our own replica.
    pub fn note_era(&mut self, net: &mut Net, cell: CellId, era: Era) {
        self.eras.note(cell, era);
        if era > Era::default() && self.hint(cell).is_some_and(|hint| self.eras.rules_out(cell, hint)) {
            self.forget(net, cell);
        }
    }

    /// What is known of the cell is of a history that has been given up.
    pub fn forget(&mut self, net: &mut Net, cell: CellId) {
        self.end_search(net, cell);
        self.routes.remove(&cell);
    }

    pub fn on_not_here(&mut self, net: &mut Net, cell: CellId, teller: PeerId) {
        let Some(route) = self.routes.get_mut(&cell) else { return };
        route.hint.leave_out(teller);
        // Whoever wants a cell that is known only by hearsay is searching for it already.
        let is_vouched = net.now < route.vouched_until;
        if route.hint.coordinator.take_if(|coordinator| coordinator.id == teller).is_some() && is_vouched {
            self.search(net, cell);
        }
    }

    fn route(&mut self, net: &Net, cell: CellId) -> &mut Route {
        if self.routes.len() >= MAX_ROUTES && !self.routes.contains_key(&cell) {
            self.make_room(net.now);
        }
        let route = self.routes.entry(cell).or_default();
        route.used = net.now;
        route
    }
}
