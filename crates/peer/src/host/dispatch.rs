//! Passes a message for a cell to its replica, or answers for one that is not here.

use group::Role;
use link::{Class, Condition};
use wire::{Bug, CellId, Contact, Index, PeerId};

use super::Host;
use super::membership::seats::Seat;
use super::recovery::sleeping::Objection;
use super::replica::Replica;
use crate::cell::{Clock, Export};
use crate::env::Env;
use crate::message::{
    Answer, Assertion, CellMessage, CellRequest, FeedTalk, Message, RouteTalk, SigningTalk, ThawTalk, VettingTalk,
};
use crate::net::Net;
use crate::routes::directions;
use crate::sizes::OVERDUE;

impl Host {
    /// Whether a peer outside the configuration claims to have joined since, or to have another history.
    pub fn is_strangers_claim(&self, cell: CellId, sender: PeerId, message: &group::Message) -> bool {
        let group = self.replicas.get(&cell).map(|replica| &replica.group);
        group.is_some_and(|it| it.is_from_later_config(sender, message) || it.is_forked_by_stranger(sender, message))
    }

    /// Whether this is about a thaw of ours that already knows its sender. A frozen cell has no witnesses to spare.
    pub fn knows_promiser(&self, from: PeerId, message: &Message) -> bool {
        let Message::Request(custodian, CellRequest::Thaw(ward, talk)) = message else { return false };
        let state = self.replicas.get(custodian).and_then(|replica| replica.state());
        let thaw = state.and_then(|state| state.custody.thaws.get(ward));
        let Some(thaw) = thaw.filter(|_| message.speaks_for() == Some(*ward)) else { return false };
        thaw.knows(from) || matches!(talk, ThawTalk::Release { .. }) && thaw.has_only_the_claim_of(from)
    }

    pub fn on_group(&mut self, env: &mut Env, from: Contact, cell: CellId, mut message: group::Message) {
        let member = message.addressee();
        let amnesiac = env.planted.has(Bug::VoteFromEmptyDisk);
        if env.net.condition() == Condition::Sick || self.has_no_room_for_message(env, cell, &message) {
            return;
        }
        if message.passes_for_another(from.id) || self.ignores_a_twin(&env.net, from.id, cell, &message) {
            return;
        }
        self.note_who_is_seated(&mut env.net, from.id, cell, &message);
        if message.seeks_coordinator() {
            self.on_overwriter_doubted(env, cell, from.id, Objection::StillAt(message.config()));
        }
        let ours = match self.replicas.get(&cell).inspect(|replica| wire::prefetch::<Replica>(replica)) {
            Some(replica) if replica.group.me() == member => {
                // Nothing may be fetched for a snapshot that the group would turn away.
                if message.snapshot().is_some()
                    && self.touch(cell).is_none_or(|it| !it.group.screen(from, &mut message))
                {
                    return;
                }
                true
            }
            _ if self.returned_seat(env, from, cell, &message).is_some() => true,
            _ => {
                self.seats.renew(env.net.now, cell, member);
                self.seats.keep_if_early(cell, from, &message);
                self.stir_sleeping(Some(cell), from.id);
                if self.can_be_woken(cell, member) {
                    let answer = message.answer_asleep().filter(|_| !env.net.is_backed_up());
                    return answer.into_iter().for_each(|it| env.net.send(&from, Message::Group(cell, it)));
                }
                message.snapshot().is_some()
                    && (self.seats.keeps(cell, member) || amnesiac)
                    && self.has_place_for(env, cell)
            }
        };
        if ours && !self.bequests.admit_snapshot(env, &from, &message) {
            return;
        }
        if ours {
            self.snapshots
                .admit(env, cell, from, message)
                .into_iter()
                .for_each(|message| self.step(env, from, cell, message));
        } else if let Some(answer) =
            if amnesiac { message.answer_from_nothing() } else { message.bounce(self.seats.keeps(cell, member)) }
        {
            // The answer is as long as the question, and goes ahead of the game.
            if env.net.is_backed_up() && !env.net.lineages.is_admitted(from.id) {
                return env.net.ask_lineage(&from);
            }
            env.net.send(&from, Message::Group(cell, answer));
            self.ask_for_lost_seat(env, from, cell, &message);
        }
    }

    /// Gives a message to the replica, which its snapshot may first have to make.
    pub(super) fn step(&mut self, env: &mut Env, from: Contact, cell: CellId, message: group::Message) {
        if !self.admits_if_unborn(env, cell, &message) {
            return;
        }
        if message.answers_a_restart() && self.has_member(cell, from.id) && self.replicas[&cell].group.doubt().is_some()
        {
            env.net.answerers.insert(from.id, env.net.now);
        }
        self.reclaim(env, from, cell, &message);
        self.tell_clock(env, from, cell, &message);
        message.snapshot().inspect(|snapshot| self.make_way(env, cell, message.addressee(), snapshot));
        if let Some(snapshot) = message.snapshot().filter(|_| !self.replicas.contains_key(&cell)) {
            let (now, member) = (env.net.now, message.addressee());
            let amnesiac =
                env.planted.has(Bug::VoteFromEmptyDisk).then(|| Seat { doubt: None, clock: Clock::new(now) });
            if let Some(seat) = self.seats.seat(now, cell, member).or(amnesiac) {
                self.fill(env, cell, member, seat, snapshot.clone());
            }
        }
        if let Some(replica) = self.touch(cell) {
            // A new coordinator, or a cell's first player, must not be able to write before our room is known.
            let reign = |replica: &Replica| (replica.group.epoch(), replica.group.coordinator().is_some());
            let (before, may_be_entered) = (reign(replica), replica.crowd() == 0 && !message.entries().is_empty());
            replica.step(env, from, message);
            if reign(replica) != before || may_be_entered {
                self.tell_room(env, Some(cell));
            }
        }
    }

    pub fn on_receipt(&mut self, env: &mut Env, from: PeerId, cell: CellId, receipt: group::Receipt) {
        let is_waiting = |source: &CellId| {
            self.replicas.get(source).and_then(|it| it.coordinator()).is_some_and(|it| it.is_offering_to(cell))
        };
        for source in Vec::from_iter(self.coordinated.iter().copied().filter(is_waiting)) {
            if let Some(replica) = self.stir(source) {
                replica.coordinate(env, |it, desk| it.on_destinations_receipt(desk, cell, from, receipt));
            }
        }
    }

    pub fn on_notify(&mut self, env: &mut Env, from: Contact, cell: CellId, talk: FeedTalk) {
        if let Some(replica) = self.replicas.get_mut(&cell) {
            replica.on_notify(env, from, talk);
        }
    }

    pub fn on_word(&mut self, env: &mut Env, from: Contact, cell: CellId, talk: crate::message::WordTalk) {
        if let Some(replica) = self.touch(cell) {
            replica.on_word(env, from, talk);
        }
    }

    /// For the lab.
    pub fn state_to_spoil(&mut self, cell: CellId) -> Option<&mut crate::cell::State> {
        self.replicas.get_mut(&cell)?.state_to_spoil()
    }

    pub fn on_signing(&mut self, env: &mut Env, from: Contact, cell: CellId, talk: SigningTalk) {
        if let Some(replica) = self.touch(cell) {
            replica.on_signing(env, from, talk);
        }
    }

    /// A replica that has a coordinator knows its cell's voters better than witnesses do.
    pub fn name_signers(&self, env: &mut Env, cell: CellId) {
        let is_led = self.replicas.get(&cell).is_some_and(|it| it.group.coordinator().is_some());
        if let Some(own) = self.hint(&env.net, cell).filter(|_| is_led) {
            env.routes.prefer_own_signers(&env.net, cell, &own);
        }
    }

    pub fn on_vetting(&mut self, env: &mut Env, from: Contact, cell: CellId, talk: VettingTalk) {
        if let VettingTalk::Endorse { source, .. } = &talk {
            self.name_signers(env, *source);
        }
        if let Some((sender, message)) = self.touch(cell).and_then(|replica| replica.on_vetting(env, from, talk)) {
            self.on_group(env, sender, cell, message);
        }
    }

    pub fn on_request(&mut self, env: &mut Env, from: Contact, cell: CellId, mut request: CellRequest) {
        self.replicas.get_mut(&cell).into_iter().for_each(|replica| replica.pacing.want(env.net.now));
        if let CellRequest::Cut(_, cut) = &mut request
            && self.has_no_room_for_cut(env, cell, *cut)
        {
            *cut = Default::default();
        }
        if let CellRequest::Act { key, .. } = request
            && self.has_no_room_for_request(env, env.net.player_at(from.id), cell, &request)
        {
            return env.net.answer(&from, cell, Answer::Overloaded(key));
        }
        if let CellRequest::FromCell {
            body: CellMessage::Hello | CellMessage::Offer { .. } | CellMessage::Reserved { .. },
            ..
        } = request
            && let Some(replica) = self.replicas.get_mut(&cell)
        {
            replica.note_caller(env.net.now, from);
        }
        if let CellRequest::FromCell { from: teller, .. } = request
            && let Some(own) = self.hint(&env.net, teller).filter(|_| env.net.is_tiny_world())
        {
            env.routes.prefer_own_signers(&env.net, teller, &own);
        }
        // It is no reason to wake the cell.
        if let CellRequest::FromCell { from: neighbour, hint, body: CellMessage::Hello } = request {
            env.routes.learn(&mut env.net, neighbour, from, hint);
            if let Some(group) =
                self.replicas.get(&cell).map(|it| &it.group).filter(|it| it.role() == Role::Coordinator)
                && env.routes.lacks_endorsement(&env.net, group.config(), neighbour)
            {
                env.routes.seek_endorsement(&mut env.net, (cell, group.config()), neighbour, Vec::new(), false);
            }
            return env.routes.expect_certificate(&mut env.net, neighbour);
        }
        if let CellRequest::Unanswered(complaint) = &request
            && let Some(replica) = self.touch(cell)
        {
            // The answer says who coordinates, in case the player is mistaken about that.
            replica.on_complaint(env, env.net.player_at(from.id), complaint.clone());
        }
        if let CellRequest::Approach { from: source, id, tell: Some(asker) } = request
            && let Some(replica) = self.replicas.get(&cell).filter(|it| it.group.role() != Role::Coordinator)
        {
            return replica.on_approach(env, env.net.player_at(from.id), (source, asker), id);
        }
        if let CellRequest::FromCell { from: source, ref hint, body: CellMessage::Offer { traveller, id, .. } } =
            request
            && let Some(coordinator) = self.replicas.get(&cell).and_then(|it| it.group.coordinator())
            && coordinator.id != env.net.me.id
        {
            // In a rush the successor would only put it off.
            if env.routes.is_one_of_many(&env.net, cell) {
                return self.give_directions(&mut env.net, from, cell);
            }
            let relayed = CellRequest::Relayed { from: source, hint: hint.clone(), traveller, id };
            env.net.send(&coordinator, Message::Request(cell, relayed));
        }
        if let CellRequest::FromCell { from: source, body: CellMessage::Deliver(delivery, certified), .. } = &request
            && let Some(replica) = self.touch(cell).filter(|it| it.group.role() == Role::Follower)
        {
            replica.on_stray_delivery(env, from, certified.clone().import(*source, Export::Delivery(delivery.clone())));
        }
        let mut replica = self.touch(cell).filter(|_| env.net.condition() != Condition::Sick);
        if let Some(replica) = &mut replica {
            replica.pacing.note_request(env.net.now);
        }
        if replica
            .and_then(|replica| {
                let Some(request) = replica.held.hold(&mut env.net, &replica.group, from, request) else {
                    return Some(());
                };
                replica.coordinate(env, |coordinator, desk| coordinator.on_request(desk, from, request))
            })
            .is_none()
        {
            self.on_where(env, from, cell, false, Index(0));
        }
    }

    /// Whether this is the offer of a player for whom there is no room just now, and has been answered so.
    pub fn puts_off(&mut self, env: &mut Env, from: Contact, message: &Message) -> bool {
        let Message::Request(cell, CellRequest::FromCell { body: CellMessage::Offer { .. }, .. }) = *message else {
            return false;
        };
        let is_heard = env.net.lineages.is_admitted(from.id);
        let Some(replica) = self.touch(cell).filter(|it| it.is_coordinating_awake() && is_heard) else { return false };
        let put_off = replica.coordinate(env, |it, desk| it.puts_off(desk, from, message)) == Some(true);
        put_off.then(|| replica.note_caller(env.net.now, from)).is_some()
    }

    /// One who knows no configuration is looking for witnesses, and believes only those who have been admitted.
    pub fn offer_to_witness(&self, net: &mut Net, asker: Contact, cell: CellId, known: Index) {
        if known == Index(0) && self.replicas.contains_key(&cell) && !net.is_backed_up() {
            net.show_lineage(Class::Event, &asker);
        }
    }

    pub fn give_directions(&self, net: &mut Net, asker: Contact, cell: CellId) {
        let answer = match self.hint(net, cell) {
            Some(hint) => directions(net, &hint).map(RouteTalk::Here),
            None => Some(RouteTalk::NotHere),
        };
        if let Some(answer) = answer {
            net.send(&asker, Message::Route(cell, answer));
        }
    }

    pub fn on_where(&mut self, env: &mut Env, from: Contact, cell: CellId, doubt: bool, known: Index) {
        self.make_way_for_a_twin(env, from.id, cell);
        if self.replicas.get(&cell).is_some_and(|it| it.pacing.is_queued()) {
            self.touch(cell).into_iter().for_each(|replica| replica.pacing.want(env.net.now));
        }
        if doubt && env.net.is_backed_up() {
            // A stranger's question is acknowledged in any case, and the way to a successor is hardly longer.
            if !env.net.links.is_warm(env.net.now, from.id) {
                self.give_directions(&mut env.net, from, cell);
            }
            return;
        }
        let mut hint = self.hint(&env.net, cell).map(|hint| hint.beyond(known));
        if let Some(hint) = &mut hint {
            hint.coordinator
                .take_if(|coordinator| coordinator.id == env.net.me.id && env.net.condition() == Condition::Sick);
            hint.coordinator.filter(|_| doubt).inspect(|&coordinator| env.net.check(coordinator));
        }
        env.net.send(&from, Message::Route(cell, hint.map_or(RouteTalk::NotHere, RouteTalk::Here)));
        if doubt {
            self.explain_stall(&mut env.net, from, cell);
            // An election is soon over, and its winner knows better.
            let adrift_since = self.replicas.get(&cell).and_then(|it| it.group.adrift_since());
            let is_frozen = adrift_since.is_some_and(|since| env.net.now - since >= OVERDUE);
            if is_frozen {
                self.touch(cell).into_iter().for_each(|replica| replica.give_stale_lead(env, from));
            }
        } else if let Some(replica) = self.replicas.get_mut(&cell).filter(|it| !it.is_in_a_rush())
            && env.net.asker.is_none()
        {
            replica.note_caller(env.net.now, from);
        }
    }

    pub fn on_check(&self, env: &mut Env, from: Contact, cell: CellId, assertion: Box<Assertion>) {
        self.replicas.get(&cell).inspect(|replica| replica.on_check(env, from, assertion));
    }

    pub fn on_peek(&mut self, env: &mut Env, from: Contact, cell: CellId, afar: Option<protocol::Tag>) {
        self.touch(cell).into_iter().for_each(|replica| replica.stale_read(env, from, afar));
    }
}
