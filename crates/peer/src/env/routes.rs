//! Finding a cell's coordinator: from memory, else from its members, else through the overlay.
//!
//! When a lookup finds nothing, that is no reason to create the cell, only to ask its parent, which alone knows.
//!
//! A route also says who may *speak for* its cell. It begins as hearsay, which is good enough to send to: a wrong route
//! costs a round trip, since only a real coordinator can commit. It is *vouched for* once two witnesses agree (see
//! `witnesses`). From then on only the voters that it names can change it, or two witnesses of a later roster. A
//! message from anybody else is held (see `claims`) while the cell is asked about its sender.
//!
//! Even hearsay is dialled and sent petitions, so it is not taken from everybody, nor without end (see `tellers`).

mod parents;

use std::time::Duration;

use group::Era;
use group::Standing;
use overlay::LookupId;
use wire::{CellId, Contact, Epoch, Index, Map, PeerId, Time};

use super::claims::{self, Claims};
use super::crowd::{Company, Crowd};
use super::eras::Eras;
use super::tellers::Tellers;
use super::witnesses::{self, Testimony, Witnesses};
use super::{Net, Quest, Signal};
use crate::message::{Hint, InviteRequest, Message, Petition, RouteTalk, SeatTalk, Word};
use crate::waiting::Stall;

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
/// A roster is believed for this long, and so a voter that has left it.
const VOUCHED_FOR: Duration = Duration::from_secs(300);
/// A cell counts as without a coordinator for this long after a lookup has found none. A frozen cell's voter asks more often.
const UNLED_FOR: Duration = Duration::from_secs(30);
/// A crowd asks for its roster this often, so that it knows the heir before it is called.
const RENEW_IN_CROWD: Duration = Duration::from_secs(20);
/// Asked to second a witness. The quicker will do.
const SECONDS_ASKED: usize = 2;
/// A search asks every voter again within this long.
const STALL_LASTS: Duration = Duration::from_secs(7);
const MAX_ROUTES: usize = 256;

#[derive(Default)]
pub(crate) struct Routes {
    routes: Map<CellId, Route>,
    searching: Vec<CellId>,
    claims: Claims,
    pub(super) tellers: Tellers,
    pub eras: Eras,
    wake: Option<Time>,
    crowd: Option<Crowd>,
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
    witnesses: Option<Box<Witnesses>>,
    /// One who has been expelled and seems to be all that hosts the cell. Until then it may invite us, and nothing else.
    expelled_host: Option<Box<(PeerId, Time)>>,
    /// A petition has been kept back until the coordinator has shown its lineage.
    has_withheld: bool,
    used: Time,
    trusted_until: Time,
    /// When a lookup last ended without a trace of the cell.
    missed: Option<Time>,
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
        let is_sound = stall.needed as usize <= stall.absent.len() && stall.absent.len() <= group::Roster::MAX;
        let is_better = self.stall(now, cell).is_none_or(|known| known.weight() <= stall.weight());
        if let Some(route) = self.routes.get_mut(&cell).filter(|it| is_sound && is_better && it.hint.names(teller)) {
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

    /// Whether any route has this peer for a host. Of one that has been expelled, hearsay is not enough.
    pub fn names(&self, net: &Net, peer: PeerId) -> bool {
        self.routes.keys().any(|&cell| self.heeds(net, cell, peer) || self.may_hand_on(net.now, cell, peer))
    }

    /// The route, unless it is hearsay.
    pub fn vouched(&self, now: Time, cell: CellId) -> Option<&Hint> {
        self.routes.get(&cell).filter(|route| now < route.vouched_until).map(|route| &route.hint)
    }

    /// Whether `peer` is known, from a source that can be trusted, to be a voter of `cell` or to have lately been one.
    pub fn is_voter(&self, net: &Net, cell: CellId, peer: PeerId) -> bool {
        peer == net.me.id || self.vouched(net.now, cell).is_some_and(|hint| hint.names(peer))
    }

    fn is_unled(&self, now: Time, cell: CellId) -> bool {
        self.routes.get(&cell).is_some_and(|route| now < route.unled_until)
    }

    /// Whether the cell has lately been searched for a coordinator in vain, and `roster` is later than any that is known.
    pub fn may_have_frozen_at(&self, now: Time, cell: CellId, roster: Index) -> bool {
        self.is_unled(now, cell) && self.vouched(now, cell).is_none_or(|known| roster > known.roster)
    }

    /// Gives back a message that speaks for `cell` if its sender may. Otherwise it asks around, and the message comes
    /// back as [`Signal::Proven`] if the sender turns out to be a voter.
    pub fn screen(&mut self, net: &mut Net, cell: CellId, from: Contact, message: Message) -> Option<Message> {
        // A friend who returns is invited to every cell at once, which is more claims than would be held.
        let is_admitted = net.lineages.is_admitted(from.id);
        let may_invite = || is_admitted && net.is_tiny_world() || self.may_hand_on(net.now, cell, from.id);
        if self.is_voter(net, cell, from.id) || is_invitation(&message) && may_invite() {
            return Some(message);
        }
        tracing::debug!(%cell, from = ?from.id, "a claim needs proof");
        let is_heeded = self.heeds(net, cell, from.id);
        if !is_heeded && !self.tellers.may_look_into_a_claim(net.now) {
            net.ask_lineage(&from);
            return None;
        }
        let account = message.account().cloned();
        let first = self.claims.of(net.now, from.id) == 0;
        let known = self.vouched(net.now, cell);
        // An offer commits us to nothing, so one is taken on credit. The asking then overlaps two commits.
        let offer = matches!(message, Message::Petition(_, Petition::Word { word: Word::Offer { .. }, .. }));
        let (held, passed) = if offer && is_admitted && first && known.is_none() {
            (None, Some(message))
        } else {
            let meanwhile = claims::for_a_custodian(&message).filter(|_| is_admitted && self.is_unled(net.now, cell));
            (Some(message), meanwhile)
        };
        if !net.world.contains(cell) || !self.claims.hold(net.now, cell, from, held) {
            return None;
        }
        match account {
            // A host answers with its lineage, and is heeded from then on.
            _ if !is_heeded => {
                self.open_search(net, cell, false, 1);
                net.send(&from, Message::Route(cell, RouteTalk::Where { doubt: false, roster: Index(0) }));
            }
            Some(account) => {
                self.open_search(net, cell, false, 1);
                self.learn(net, cell, from, account);
            }
            None => self.ask_about(net, cell, from, first),
        }
        passed
    }

    /// Whether its word is good enough for hearsay: it has been admitted, or somebody who was heeded has named it.
    fn heeds(&self, net: &Net, cell: CellId, peer: PeerId) -> bool {
        let is_named = || self.hint(cell).is_some_and(|hint| hint.names(peer)) && !net.lineages.is_expelled(peer);
        net.lineages.is_admitted(peer) || self.is_voter(net, cell, peer) || is_named()
    }

    fn may_hand_on(&self, now: Time, cell: CellId, peer: PeerId) -> bool {
        let route = self.routes.get(&cell).filter(|route| now >= route.vouched_until && !self.is_unborn(now, cell));
        route.and_then(|route| route.expelled_host.as_deref()).is_some_and(|&(host, until)| host == peer && now < until)
    }

    fn ask_about(&mut self, net: &mut Net, cell: CellId, claimant: Contact, first: bool) {
        let route = self.route(net, cell);
        let (vouched, known) = (net.now < route.vouched_until, &route.hint);
        // One who is believed is asked alone at first, which spares a new coordinator a crowd's questions. After a
        // handover that is the last coordinator, whose connection is open.
        let start = net.rng.usize(..=known.voters.len());
        let voters = known.voters.iter().cycle().skip(start).take(known.voters.len());
        let referee = known.coordinator.iter().chain(voters).find(|it| net.standing(it.id) == Standing::Up).copied();
        let question = Message::Route(cell, RouteTalk::Where { doubt: false, roster: Index(0) });
        if let Some(referee) = referee.filter(|_| vouched && first) {
            net.send(&referee, question);
            return self.open_search(net, cell, false, 2);
        }
        if !vouched && route.search.is_none() {
            route.hint = Hint { coordinator: Some(claimant), ..Hint::default() };
        } else {
            net.send(&claimant, question);
        }
        self.open_search(net, cell, false, 0);
    }

    /// Keeps a route that is in use from lapsing into hearsay.
    fn renew(&mut self, net: &mut Net, cell: CellId) {
        let every =
            if self.crowd.as_ref().is_some_and(|it| it.cell == cell) { RENEW_IN_CROWD } else { VOUCHED_FOR / 3 };
        let route = self.route(net, cell);
        let Some(coordinator) = route.hint.coordinator.filter(|_| route.search.is_none()) else { return };
        if net.now >= route.vouched_until {
            self.open_search(net, cell, false, 0);
        } else if net.now + VOUCHED_FOR >= route.vouched_until + every && net.now >= route.renew_at {
            route.renew_at = net.now + RENEW_IN_CROWD;
            net.send(&coordinator, Message::Route(cell, RouteTalk::Where { doubt: false, roster: route.hint.roster }));
        }
    }

    pub fn petition(&mut self, net: &mut Net, cell: CellId, petition: Petition) -> bool {
        self.renew(net, cell);
        let coordinator = self.coordinator(cell);
        match coordinator.filter(|coordinator| net.standing(coordinator.id) != Standing::Down) {
            // A permit is half of a key to the world, and a letter is for its players. No route is good enough for them.
            Some(coordinator)
                if matches!(petition, Petition::Invites(_, InviteRequest::Record(_)) | Petition::Mail(..))
                    && coordinator.id != net.me.id
                    && !net.lineages.is_admitted(coordinator.id) =>
            {
                self.route(net, cell).has_withheld = true;
                net.ask_lineage(&coordinator)
            }
            Some(coordinator) => net.send(&coordinator, Message::Petition(cell, petition)),
            None => {
                self.doubt(net, cell);
                return false;
            }
        }
        true
    }

    /// What was kept back from this peer can go now.
    pub fn on_admitted(&mut self, net: &mut Net, peer: PeerId) {
        let led = self.routes.iter_mut().filter(|(_, route)| route.hint.coordinator.is_some_and(|it| it.id == peer));
        let withheld = led.filter_map(|(&cell, route)| std::mem::take(&mut route.has_withheld).then_some(cell));
        net.signals.extend(withheld.map(Signal::Routed));
    }

    pub fn doubt(&mut self, net: &mut Net, cell: CellId) {
        // A coordinator that is only slow must not be made slower by everybody's asking after it.
        let trusted = self.routes.get(&cell).is_some_and(|route| net.now < route.trusted_until);
        match self.coordinator(cell) {
            Some(coordinator) if trusted && net.standing(coordinator.id) == Standing::Up => {}
            coordinator if self.may_search(net, cell) => {
                coordinator.inspect(|&coordinator| net.check(coordinator));
                self.open_search(net, cell, true, 0);
            }
            _ => self.probe(net, cell),
        }
    }

    /// The coordinator's answer is overdue, perhaps because the way to it is cut.
    pub fn probe(&self, net: &mut Net, cell: CellId) {
        if self.crowd.as_ref().is_none_or(|crowd| !crowd.would_bury(net.now, cell)) {
            self.coordinator(cell).inspect(|&coordinator| net.check(coordinator));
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
        self.weigh(net, cell, teller, hint, !net.lineages.is_expelled(teller.id));
    }

    fn weigh(&mut self, net: &mut Net, cell: CellId, teller: Contact, mut hint: Hint, is_heeded: bool) {
        hint.voters.truncate(group::Roster::MAX);
        hint.voters.shrink_to(group::Roster::MAX);
        let own = teller.id == net.me.id;
        let known = self.routes.get(&cell).map(|route| &route.hint);
        if !own && self.eras.rules_out(cell, &hint) {
            return;
        }
        if !own && is_heeded && !self.tellers.may_name(net, teller.id, &hint, known) {
            return;
        }
        if own && hint.coordinator.is_some_and(|it| net.standing(it.id) == Standing::Up) && !hint.is_stranded() {
            self.prefer_own(net.now, cell, &hint);
        }
        // Our own replica may have been left behind, unless it has a coordinator.
        let known = self.vouched(net.now, cell);
        if own && hint.coordinator.is_some() || known.is_some_and(|known| known.names(teller.id)) {
            // Or it could go on naming itself for ever.
            if !own && net.lineages.is_expelled(teller.id) {
                hint = Hint { voters: Vec::new(), ..hint.into_hearsay() };
            }
            return self.vouch(net, cell, teller.id, hint);
        }
        let hearsay = known.is_none();
        if !own && hint.roster > Index(0) && !hint.voters.is_empty() {
            let witnesses = self.route(net, cell).witnesses.get_or_insert_default();
            let sound = witnesses.hear(net, cell, teller, hint.clone());
            if !sound.is_empty() {
                return self.believe(net, cell, sound);
            }
            // It may have shown its lineage so long ago that we have forgotten. A coordinator has enough to do.
            if net.lineage(teller.id).is_none()
                && (!is_heeded || hint.coordinator != Some(teller) || hint.voters.len() < ASKED_A_ROUND)
            {
                net.ask_lineage(&teller);
            }
        }
        if !is_heeded {
            return;
        }
        self.seek_second(net, cell, teller.id, &hint);
        if hearsay {
            self.merge(net, cell, teller.id, hint);
        }
    }

    /// Takes in a hint that the caller has from a source that can be trusted for this cell.
    pub fn vouch(&mut self, net: &mut Net, cell: CellId, teller: PeerId, hint: Hint) {
        if teller != net.me.id && self.eras.rules_out(cell, &hint) {
            return;
        }
        let route = self.route(net, cell);
        let hearsay = net.now >= route.vouched_until;
        if hearsay && hint.voters.is_empty() {
            return self.merge(net, cell, teller, hint);
        }
        if hearsay {
            // Whoever waited for a way to the cell has already tried this coordinator, if it is the true one.
            let tried = route.hint.coordinator.filter(|it| hint.coordinator.is_some_and(|told| told.id == it.id));
            route.hint = Hint { epoch: tried.map_or(Epoch(0), |_| hint.epoch), coordinator: tried, ..Hint::default() };
            route.witnesses = None;
        }
        if hint.roster >= route.hint.roster && hint.roster > Index(0) {
            (route.vouched_until, route.missed) = (net.now + VOUCHED_FOR, None);
            // After a defunct host's word, only a lookup can find where the group has gone.
            route
                .search
                .iter_mut()
                .filter(|_| !hint.is_defunct())
                .for_each(|search| search.answered = search.round + 1);
        }
        self.merge(net, cell, teller, hint);
        let known = self.routes.get(&cell).filter(|route| net.now < route.vouched_until);
        let proven = self.claims.release(cell, |sender, _| known.is_some_and(|route| route.hint.names(sender)));
        net.signals.extend(proven.map(|(from, message)| Signal::Proven(from, message)));
    }

    /// Witnesses can claim any roster and epoch, which nothing true would ever outdo. So their word lapses against a replica
    /// of our own whose group works. If that has been left behind after all, its coordinator will say so.
    fn prefer_own(&mut self, now: Time, cell: CellId, own: &Hint) {
        if let Some(route) = self.routes.get_mut(&cell).filter(|_| !own.voters.is_empty())
            && std::mem::take(&mut route.is_witnessed)
            && (route.hint.roster > own.roster || route.hint.epoch > own.epoch)
        {
            route.vouched_until = now;
        }
    }

    fn believe(&mut self, net: &mut Net, cell: CellId, sound: Vec<Testimony>) {
        self.route(net, cell).witnesses = None;
        for Testimony { teller, hint, .. } in sound {
            self.yield_to_a_later_era(net.now, cell, &hint);
            if self.vouched(net.now, cell).is_none_or(|known| hint.roster >= known.roster) {
                self.vouch(net, cell, teller.id, hint);
                self.route(net, cell).is_witnessed = true;
            }
        }
    }

    /// Asks some of those whom a doubtful hint names, once a round. The coordinator is needed in any case.
    fn seek_second(&mut self, net: &mut Net, cell: CellId, teller: PeerId, hint: &Hint) {
        let search = self.route(net, cell).search.as_mut();
        let Some(search) = search.filter(|search| search.seconded < search.round && !hint.voters.is_empty()) else {
            return;
        };
        search.seconded = search.round;
        let start = net.rng.usize(..hint.voters.len());
        let voters = hint.voters.iter().cycle().skip(start).take(hint.voters.len());
        let others =
            voters.filter(|&&voter| Some(voter) != hint.coordinator && witnesses::is_near(net, cell, voter.id));
        let asked = hint.coordinator.iter().chain(others).filter(|it| it.id != teller && it.id != net.me.id);
        for asked in asked.take(SECONDS_ASKED).collect::<Vec<_>>() {
            if !self.claims.are_about(cell) || self.tellers.may_ask(net, teller, asked.id) {
                net.send(asked, Message::Route(cell, RouteTalk::Where { doubt: false, roster: Index(0) }));
            }
        }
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

        if hint.roster >= known.roster && (hint.roster > Index(0) || !hint.voters.is_empty()) {
            if !hint.voters.is_empty() {
                (known.roster, known.voters, route.teller) = (hint.roster, hint.voters, Some(teller));
                known.voters.truncate(group::Roster::MAX);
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
                        Message::Route(cell, RouteTalk::Where { doubt: false, roster: known.roster }),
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
        route.hint.voters.retain(|voter| voter.id != teller);
        // Whoever wants a cell that is known only by hearsay is searching for it already.
        let is_vouched = net.now < route.vouched_until;
        if route.hint.coordinator.take_if(|coordinator| coordinator.id == teller).is_some() && is_vouched {
            self.search(net, cell);
        }
    }

    /// A lookup for the cell has ended. `met` says whether anybody at all answered it.
    pub fn weigh_lone_witnesses(&mut self, net: &mut Net, cell: CellId, met: bool) {
        let is_unborn = self.is_unborn(net.now, cell);
        let Some(route) = self.routes.get_mut(&cell) else { return };
        let is_open = net.now >= route.vouched_until || route.hint.is_defunct() || route.hint.voters.is_empty();
        if let Some(witnesses) = route.witnesses.as_mut().filter(|_| met && is_open) {
            let (sound, expelled): (Vec<_>, Vec<_>) =
                witnesses.unopposed(net).into_iter().partition(|it| net.lineages.is_admitted(it.teller.id));
            let is_host =
                |it: &&Testimony| it.hint.coordinator.is_some_and(|coordinator| coordinator.id == it.teller.id);
            if !sound.is_empty() {
                self.believe(net, cell, sound);
            } else if let Some(host) = expelled.iter().find(is_host).filter(|_| !is_unborn).map(|it| it.teller.id) {
                route.expelled_host = Some(Box::new((host, net.now + VOUCHED_FOR)));
                let invitations =
                    self.claims.release(cell, |sender, held| sender == host && held.is_some_and(is_invitation));
                net.signals.extend(invitations.map(|(from, message)| Signal::Proven(from, message)));
            } else if let Some(search) = route.search.as_mut().filter(|_| witnesses.has_any_with_a_lineage(net)) {
                search.needed |= witnesses.has_any_admitted(net);
                (search.is_check, search.until) = (true, search.until.max(net.now + INTEREST));
            }
        }
    }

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

    fn route(&mut self, net: &Net, cell: CellId) -> &mut Route {
        if self.routes.len() >= MAX_ROUTES && !self.routes.contains_key(&cell) {
            let idle = self.routes.iter().filter(|(_, route)| route.search.is_none());
            if let Some((&oldest, _)) = idle.min_by_key(|(_, route)| (net.now < route.vouched_until, route.used)) {
                self.routes.remove(&oldest);
            }
        }
        let route = self.routes.entry(cell).or_default();
        route.used = net.now;
        route
    }

    fn may_search(&mut self, net: &Net, cell: CellId) -> bool {
        self.crowd.as_mut().is_none_or(|crowd| crowd.cell != cell || crowd.has_waited(net))
    }

    /// For a cell that nobody is waiting for.
    pub fn search(&mut self, net: &mut Net, cell: CellId) {
        if self.may_search(net, cell) {
            self.open_search(net, cell, false, 0);
        }
    }

    /// Begins at `round`, if no search is under way. Round 0 is at once, and asks the coordinator.
    fn open_search(&mut self, net: &mut Net, cell: CellId, needed: bool, round: u32) {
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

    fn end_search(&mut self, net: &mut Net, cell: CellId) {
        let Some(search) = self.routes.get_mut(&cell).and_then(|route| route.search.take()) else { return };
        if let Lookup::Running(lookup) = search.lookup {
            net.end_lookup(lookup);
        }
        self.searching.retain(|&searched| searched != cell);
    }

    fn run_round(&mut self, net: &mut Net, cell: CellId) {
        let Some(Route { hint, vouched_until, is_witnessed, teller, search: Some(search), .. }) =
            self.routes.get_mut(&cell)
        else {
            return;
        };
        if net.now >= search.until {
            return self.end_search(net, cell);
        }
        // The questions would only wait, and each would be a handshake more.
        let is_unsent = net.now - search.asked < net.links.lookup_delay(net.now);
        if net.now >= search.next && search.round > 0 && (net.is_backed_up() || is_unsent) {
            search.next = net.now + ROUND;
        }
        let due = net.now >= search.next;
        if due {
            // Idle curiosity begins with the coordinator alone.
            let doubt = search.needed || search.round > 0;
            let hearsay = net.now >= *vouched_until;
            let members = if doubt || hint.coordinator.is_none() { ASKED_A_ROUND.min(hint.voters.len()) } else { 0 };
            let others = hint.voters.iter().cycle().skip(search.round as usize * members).take(members);
            let roster = if hearsay || hint.voters.len() < ASKED_A_ROUND || doubt && search.round % 4 == 3 {
                Index(0)
            } else {
                hint.roster
            };
            // Our own replica may have come to life since, or been handed the cell, and no other host may be there to say so.
            let own = (search.round == 0 || net.is_small_world() || hint.voters.is_empty()).then_some(net.me);
            let payer = teller.filter(|_| (hearsay || *is_witnessed) && self.claims.are_about(cell));
            for asked in
                hint.coordinator.iter().chain(others.filter(|&&voter| Some(voter) != hint.coordinator)).chain(&own)
            {
                let roster = if *is_witnessed && asked.id == net.me.id { Index(0) } else { roster };
                if payer.is_none_or(|payer| self.tellers.may_ask(net, payer, asked.id)) {
                    net.send(asked, Message::Route(cell, RouteTalk::Where { doubt, roster }));
                }
            }

            let lost = hint.voters.is_empty() && (hint.coordinator.is_none() || search.round > 0);
            let hopeless = search.round >= search.answered + 3 || search.round % 8 == 7;
            if (lost || hopeless) && matches!(search.lookup, Lookup::NotBefore(time) if net.now >= time) {
                search.lookup = Lookup::Running(net.look_up(Quest::Route(cell)));
            }
            search.next = net.now + (ROUND + ROUND * search.round / 4).min(SLOWEST_ROUND);
            (search.asked, search.round) = (net.now, search.round + 1);
        }
        self.wake = Some(self.wake.map_or(search.next, |wake| wake.min(search.next)));
        if due {
            self.ask_parent(net, cell);
        }
    }
}

fn is_invitation(message: &Message) -> bool {
    matches!(message, Message::Seat(_, SeatTalk::Invite { .. }))
}
