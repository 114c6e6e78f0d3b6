//! Followers see to it that no coordinator can keep a traveller between two cells by doing nothing.
//!
//! At the source, two of them deliver an avatar themselves if it stays on its way, and then turn to all the destination's voters.
//! Each of those passes it on to its coordinator, and stops backing one that still does not propose it.

use std::time::Duration;

use group::{Attestation, ExportCertificate, Role, Standing, Subject};
use wire::{CellId, Contact, Epoch, Index, PeerId, Time};

use super::Replica;
use crate::cell::{Command, Cut, Delivery, Export, Import, Receipt, TransferNumber};
use crate::env::Env;
use crate::message::{CellMessage, CellRequest, Hint, Message, SigningRequest, SigningTalk, VettingTalk};
use crate::sizes::{CROWD, SHED_FLOOR};

/// A transfer that is open at two looks in a row has taken several times as long as usual.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// After the last departure. By then the fault is the destination's.
const LOOKS: u32 = 6;
/// One may be down, unnoticed.
const COURIERS: usize = 2;
const MAX_CARRIED: usize = 8;
const PASS_ON_AGAIN: Duration = Duration::from_secs(1);
/// Time to hear the source's witnesses, and to ask several followers for an endorsement. A crowd's coordinator has a queue besides.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(20));

#[derive(Default)]
pub(super) struct Travellers {
    leaving: Option<Box<Leaving>>,
    arriving: Option<Box<Arriving>>,
}

#[derive(Default)]
struct Leaving {
    /// The entry with the last departure.
    last: Index,
    look_at: Time,
    looks_left: u32,
    /// At the last look.
    open: Vec<TransferNumber>,
    carried: Vec<Carried>,
}

struct Carried {
    to: CellId,
    delivery: Box<Delivery>,
    cut: Cut,
    subject: Subject,
    certificate: ExportCertificate,
}

/// One is enough to judge a coordinator by.
struct Arriving {
    import: Import,
    epoch: Epoch,
    since: Time,
    pass_on_at: Time,
}

impl Replica {
    /// `command` is in an entry that is about to be logged.
    pub(super) fn note_traveller(&mut self, now: Time, index: Index, command: &Command) {
        if let Command::Depart { .. } | Command::UnorderedDepart { .. } | Command::Register { .. } = command {
            let first = || Box::new(Leaving { look_at: now + LOOK_EVERY, ..Leaving::default() });
            let leaving = self.travellers.leaving.get_or_insert_with(first);
            (leaving.last, leaving.looks_left) = (index, LOOKS);
        }
    }

    /// Returns when to look again.
    pub(super) fn tend_travellers(&mut self, env: &mut Env) -> Time {
        if self.group.role() != Role::Follower {
            self.travellers = Travellers::default();
        }
        let now = env.net.now;
        if let Some(leaving) = self.travellers.leaving.take_if(|it| now >= it.look_at) {
            self.travellers.leaving = self.look_at_departures(env, leaving);
        }
        if let Some(arriving) = self.travellers.arriving.take_if(|it| now >= it.pass_on_at) {
            self.travellers.arriving = self.press_arrival(env, arriving);
        }
        let Travellers { leaving, arriving } = &self.travellers;
        leaving
            .as_ref()
            .map_or(Time::NEVER, |it| it.look_at)
            .min(arriving.as_ref().map_or(Time::NEVER, |it| it.pass_on_at))
    }

    fn look_at_departures(&mut self, env: &mut Env, mut leaving: Box<Leaving>) -> Option<Box<Leaving>> {
        (leaving.look_at, leaving.looks_left) = (env.net.now + LOOK_EVERY, leaving.looks_left.checked_sub(1)?);
        let Some(coordinator) = self.group.coordinator() else { return Some(leaving) };
        let is_able = |it: &PeerId| *it != coordinator.id && env.net.standing(*it) == Standing::Up;
        let followers = self.group.config().voters().map(|it| it.contact.id).filter(is_able);
        followers.take(COURIERS).find(|&it| it == env.net.me.id)?;
        if env.net.is_backed_up() {
            return Some(leaving);
        }
        let state = &self.rouse(env, self.group.applied())?.state;
        let (border, cut) = (&state.border, state.cut());
        let late = Vec::from_iter(leaving.open.iter().filter_map(|&it| border.delivery(it)).take(MAX_CARRIED));
        leaving.open = border.outbound.keys().rev().copied().collect();
        leaving.carried.retain(|it| late.iter().any(|(_, late)| late.number == it.delivery.number));
        leaving.carried.retain(|it| it.cut == cut || it.certificate.names_a_majority());
        // A follower there presses for one at a time.
        for (nth, (to, delivery)) in late.into_iter().enumerate() {
            match leaving.carried.iter().find(|it| it.delivery.number == delivery.number) {
                Some(carried) => self.carry(env, carried, nth == 0),
                None => leaving.carried.push(self.gather(env, to, cut, Box::new(delivery))),
            }
        }
        (!leaving.open.is_empty() || self.group.applied() < leaving.last).then_some(leaving)
    }

    fn gather(&self, env: &mut Env, to: CellId, cut: Cut, delivery: Box<Delivery>) -> Carried {
        let summary = Export::Delivery(delivery.clone()).summary();
        let subject = summary.subject(&env.net.world, (self.cell, to), cut);
        let request =
            SigningTalk::Sign(Box::new(SigningRequest { index: self.group.applied(), to, summary, cut, tell: None }));
        self.group
            .config()
            .voters()
            .for_each(|it| env.net.send(&it.contact, Message::Signing(self.cell, request.clone())));
        env.routes.search(&mut env.net, to);
        Carried { to, delivery, cut, subject, certificate: ExportCertificate::for_voters_of(self.group.config()) }
    }

    fn carry(&self, env: &mut Env, Carried { to, delivery, cut, certificate, .. }: &Carried, to_all: bool) {
        if certificate.names_a_majority() {
            let body = CellMessage::of(Export::Delivery(delivery.clone()), *cut, certificate.clone());
            let request = CellRequest::FromCell { from: self.cell, hint: env.net.hint_of(&self.group), body };
            match env.routes.vouched(env.net.now, *to).filter(|it| to_all && it.coordinator.is_some()) {
                Some(hint) => {
                    hint.voters.iter().for_each(|it| env.net.send(it, Message::Request(*to, request.clone())))
                }
                None => _ = env.request(*to, request),
            }
        }
    }

    pub(super) fn on_signed_for_courier(
        &mut self,
        env: &mut Env,
        voter: PeerId,
        subject: Subject,
        attestation: Attestation,
    ) {
        let Some(mut leaving) = self.travellers.leaving.take() else { return };
        for carried in
            leaving.carried.iter_mut().filter(|it| it.subject == subject && !it.certificate.names_a_majority())
        {
            carried.certificate.add(subject, voter, attestation);
            self.carry(env, carried, false);
        }
        self.travellers.leaving = Some(leaving);
    }

    /// A voter of the source has sent this follower a delivery.
    pub fn on_stray_delivery(&mut self, env: &mut Env, teller: Contact, import: Import) {
        if self.travellers.arriving.is_some()
            || self.group.config().voters().count() < SHED_FLOOR
            || !import.certificate.certifies(import.subject(&env.net.world, self.cell))
        {
            return;
        }
        if env.routes.knows_signers(import.from, &import.certificate) {
            let (epoch, now) = (self.group.epoch(), env.net.now);
            return self.travellers.arriving = Some(Box::new(Arriving { import, epoch, since: now, pass_on_at: now }));
        }
        let Import { from, export, certificate, cut, .. } = import;
        let again =
            CellRequest::FromCell { from, hint: Hint::default(), body: CellMessage::of(export, cut, certificate) };
        env.routes.seek_signers(&mut env.net, from, Some((teller, Message::Request(self.cell, again))));
    }

    fn press_arrival(&mut self, env: &mut Env, mut arriving: Box<Arriving>) -> Option<Box<Arriving>> {
        let coordinator = self.group.coordinator().filter(|_| self.group.epoch() == arriving.epoch)?;
        let Import { from, export: Export::Delivery(delivery), .. } = &arriving.import else { return None };
        let state = &self.rouse(env, self.group.applied())?.state;
        if state.border.receipt(*from, delivery.number, &delivery.traveller) != Receipt::New
            || delivery.traveller.landing.rules > state.rules_version()
            || self.depends_on(env, coordinator.id)
        {
            return None;
        }
        let patience = if self.crowd() < CROWD { PATIENCE.0 } else { PATIENCE.1 };
        if env.net.now >= arriving.since + patience + 2 * env.net.slowness() {
            tracing::warn!(cell = %self.cell, peer = ?coordinator.id, "the coordinator does not take a traveller in");
            self.stop_backing(env, coordinator.id);
            return None;
        }
        env.net
            .send(&coordinator, Message::Vetting(self.cell, VettingTalk::Overdue(Box::new(arriving.import.clone()))));
        arriving.pass_on_at = env.net.now + PASS_ON_AGAIN;
        Some(arriving)
    }
}
