//! Who may speak for a cell, and how this peer comes to believe it.

use std::time::Duration;

use group::Standing;
use wire::{CellId, Contact, Epoch, Index, PeerId, Time};

use super::search::{ASKED_A_ROUND, ROUND};
use super::witnesses::{self, Testimony};
use super::{INTEREST, Routes, claims};
use crate::cell::{Signers, tree};
use crate::message::{CellMessage, CellRequest, Hint, Message, RouteTalk, SeatTalk};
use crate::net::{Net, Signal};

/// A configuration is believed for this long, and so a voter that has left it.
const VOUCHED_FOR: Duration = Duration::from_secs(300);
/// A crowd asks for its configuration this often, so that it knows the standby before it is called.
const RENEW_IN_CROWD: Duration = Duration::from_secs(20);
/// Asked to second a witness. The quicker will do.
const SECONDS_ASKED: usize = 2;

impl Routes {
    /// The route, unless it is hearsay.
    pub fn vouched(&self, now: Time, cell: CellId) -> Option<&Hint> {
        self.routes.get(&cell).filter(|route| now < route.vouched_until).map(|route| &route.hint)
    }

    /// The cells of whose voters this peer has heard. That may be hearsay, which will do for the overview.
    pub fn born_cells(&self) -> impl Iterator<Item = CellId> {
        self.routes.iter().filter(|(_, route)| !route.hint.voters.is_empty()).map(|(cell, _)| *cell)
    }

    /// Whether `peer` is known, from a source that can be trusted, to be a voter of `cell` or to have lately been one.
    pub fn is_voter(&self, net: &Net, cell: CellId, peer: PeerId) -> bool {
        peer == net.me.id || self.vouched(net.now, cell).is_some_and(|hint| hint.names(peer))
    }

    fn is_unled(&self, now: Time, cell: CellId) -> bool {
        self.routes.get(&cell).is_some_and(|route| now < route.unled_until)
    }

    /// Whether the cell has lately been searched for a coordinator in vain, and `config` is later than any that is
    /// known.
    pub fn may_have_frozen_at(&self, now: Time, cell: CellId, config: Index) -> bool {
        self.is_unled(now, cell) && self.vouched(now, cell).is_none_or(|known| config > known.config)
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
        // It only puts off what we have offered to this very peer.
        let is_put_off =
            matches!(message, Message::Request(_, CellRequest::FromCell { body: CellMessage::Later { .. }, .. }));
        if is_put_off && self.coordinator(cell).is_some_and(|it| it.id == from.id) {
            return Some(message);
        }
        tracing::debug!(%cell, from = ?from.id, "a claim needs proof");
        self.resume_search(net.now, cell);
        let is_heeded = self.heeds(net, cell, from.id);
        if !is_heeded && !self.tellers.may_look_into_a_claim(net.now) {
            net.ask_lineage(&from);
            return None;
        }
        let account = message.account().cloned();
        let first = self.claims.of(net.now, from.id) == 0;
        let known = self.vouched(net.now, cell);
        // An offer commits us to nothing, so one is taken on credit. The asking then overlaps two commits.
        let offer =
            matches!(message, Message::Request(_, CellRequest::FromCell { body: CellMessage::Offer { .. }, .. }));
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
                net.send(&from, Message::Route(cell, RouteTalk::Where { doubt: false, config: Index(0) }));
            }
            Some(account) => {
                self.open_search(net, cell, false, 1);
                self.learn(net, cell, from, account);
            }
            None => self.ask_about(net, cell, from, first),
        }
        passed
    }

    /// Whether its word is good enough for hearsay: it has been admitted, or somebody who was heeded has named it, or it
    /// votes in the cell that gives birth to this one.
    pub(super) fn heeds(&self, net: &Net, cell: CellId, peer: PeerId) -> bool {
        let is_named = || self.hint(cell).is_some_and(|hint| hint.names(peer)) && !net.lineages.is_expelled(peer);
        net.lineages.is_admitted(peer)
            || self.is_voter(net, cell, peer)
            || is_named()
            || tree::parent(cell).is_some_and(|parent| self.is_voter(net, parent, peer))
    }

    pub(super) fn may_hand_on(&self, now: Time, cell: CellId, peer: PeerId) -> bool {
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
        let question = Message::Route(cell, RouteTalk::Where { doubt: false, config: Index(0) });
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
    pub(super) fn renew(&mut self, net: &mut Net, cell: CellId) {
        let every =
            if self.crowd.as_ref().is_some_and(|it| it.cell == cell) { RENEW_IN_CROWD } else { VOUCHED_FOR / 3 };
        let route = self.route(net, cell);
        let Some(coordinator) = route.hint.coordinator.filter(|_| route.search.is_none()) else { return };
        if net.now >= route.vouched_until {
            self.open_search(net, cell, false, 0);
        } else if net.now + VOUCHED_FOR >= route.vouched_until + every && net.now >= route.renew_at {
            route.renew_at = net.now + RENEW_IN_CROWD;
            net.send(&coordinator, Message::Route(cell, RouteTalk::Where { doubt: false, config: route.hint.config }));
        }
    }

    pub(super) fn weigh(&mut self, net: &mut Net, cell: CellId, teller: Contact, mut hint: Hint, is_heeded: bool) {
        hint.tidy();
        let own = teller.id == net.me.id;
        let spares_hosts = !own && self.spares_hosts(net.now, cell);
        if spares_hosts {
            hint = hint.into_hearsay();
        }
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
        // No true news would ever outdo an epoch and a configuration that their own coordinator does not know of.
        let is_disowned = |known: &Hint| {
            known.coordinator.is_some_and(|it| it.id == teller.id)
                && hint.epoch < known.epoch
                && hint.config < known.config
                && !hint.voters.is_empty()
        };
        if hint.coordinator.is_some_and(|it| it.id != teller.id) && self.vouched(net.now, cell).is_some_and(is_disowned)
        {
            self.route(net, cell).hint = hint.clone();
            self.route(net, cell).vouched_until = net.now;
            self.open_search(net, cell, false, 0);
            net.signals.push_back(Signal::Routed(cell));
        }
        // Our own replica may have been left behind, unless it has a coordinator.
        let is_behind = self.vouched(net.now, cell).is_some_and(|known| known.config > hint.config);
        if own && hint.coordinator.is_some() && !hint.voters.is_empty() && !is_behind {
            self.route(net, cell).signers = Signers::agreed_by(&[&hint]);
            self.send_endorsements(net, cell);
        }
        let known = self.vouched(net.now, cell);
        if own && hint.coordinator.is_some() || known.is_some_and(|known| known.names(teller.id)) {
            // Or it could go on naming itself for ever.
            if !own && net.lineages.is_expelled(teller.id) {
                hint = Hint { voters: Vec::new(), ..hint.into_hearsay() };
            }
            return self.vouch(net, cell, teller.id, hint);
        }
        let hearsay = known.is_none();
        if !own && hint.config > Index(0) && !hint.voters.is_empty() {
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
        if !spares_hosts {
            self.seek_second(net, cell, teller.id, &hint);
        }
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
        if hint.config >= route.hint.config && hint.config > Index(0) {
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

    /// Witnesses can claim any configuration and epoch, which nothing true would ever outdo. So their word lapses
    /// against a replica of our own whose group works. If that has been left behind after all, its coordinator will say
    /// so.
    fn prefer_own(&mut self, now: Time, cell: CellId, own: &Hint) {
        if let Some(route) = self.routes.get_mut(&cell).filter(|_| !own.voters.is_empty())
            && std::mem::take(&mut route.is_witnessed)
            && (route.hint.config > own.config || route.hint.epoch > own.epoch)
        {
            route.vouched_until = now;
        }
    }

    fn believe(&mut self, net: &mut Net, cell: CellId, sound: Vec<Testimony>) {
        let route = self.route(net, cell);
        route.signers = route.witnesses.take().unwrap_or_default().signers;
        self.send_endorsements(net, cell);
        for Testimony { teller, hint, .. } in sound {
            self.yield_to_a_later_era(net.now, cell, &hint);
            if self.vouched(net.now, cell).is_none_or(|known| hint.config >= known.config) {
                self.vouch(net, cell, teller.id, hint);
                self.route(net, cell).is_witnessed = true;
            }
        }
    }

    /// Asks some of those whom a doubtful hint names, once a round. The coordinator is needed in any case.
    pub(super) fn seek_second(&mut self, net: &mut Net, cell: CellId, teller: PeerId, hint: &Hint) {
        // Those of a route that is only hearsay are strangers, and take as long to answer as they do in a lookup.
        let patience = if self.vouched(net.now, cell).is_some() { ROUND } else { ROUND.max(net.overlay.patience()) };
        let coordinator = hint.coordinator.filter(|_| !self.spares_coordinator(net.now, cell));
        let search = self.route(net, cell).search.as_mut();
        let Some(search) = search.filter(|search| search.seconded < search.round && !hint.voters.is_empty()) else {
            return;
        };
        // The next round would call three more before these could have answered.
        (search.seconded, search.next) = (search.round, search.next.max(net.now + patience));
        let start = net.rng.usize(..hint.voters.len());
        let voters = hint.voters.iter().cycle().skip(start).take(hint.voters.len());
        let mut others = Vec::from_iter(
            voters.filter(|&&voter| Some(voter) != hint.coordinator && witnesses::is_near(net, cell, voter.id)),
        );
        others.sort_by_key(|voter| net.round_trips_to(voter));
        let asked = coordinator.iter().chain(others).filter(|it| it.id != teller && it.id != net.me.id);
        for asked in asked.take(SECONDS_ASKED).collect::<Vec<_>>() {
            if !self.claims.are_about(cell) || self.tellers.may_ask(net, teller, asked.id) {
                net.send(asked, Message::Route(cell, RouteTalk::Where { doubt: false, config: Index(0) }));
            }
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
}

fn is_invitation(message: &Message) -> bool {
    matches!(message, Message::Seat(_, SeatTalk::Invite { .. }))
}
