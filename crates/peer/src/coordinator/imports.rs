//! Taking in what other cells export, once it is certified by their voters.

use std::collections::VecDeque;

use group::{Attestation, Era, Subject};
use protocol::Trouble;
use wire::{CellId, Contact, PeerId, PlayerId};

use super::outbox::OutboxItem;
use super::{Coordinator, Desk, Repeatable};
use crate::Rare;
use crate::cell::{
    Applied, Command, Countersignature, Departure, Export, Import, Proposal, Receipt, State, TransferNotice,
    imports_among,
};
use crate::message::{CellMessage, CellRequest, Hint, Message};
use crate::routes::vouch_with_us;
use crate::sizes::{CROWD, SHED_FLOOR};

/// Whatever is dropped for want of room costs only a trip.
const MAX_AHEAD: usize = 4;
const MAX_EARLY: usize = 16;
/// A few seconds of the fastest crowd. Their sources repeat the rest.
const MAX_UNENDORSED: usize = 64;

/// Deliveries and signatures that have come ahead of their certificates.
#[derive(Default)]
pub(super) struct Imports {
    ahead: VecDeque<(Subject, Import)>,
    early: VecDeque<(PeerId, Subject, Attestation)>,
    /// Their whole certificates follow, and need no answer of their own.
    taken: VecDeque<Subject>,
    unendorsed: VecDeque<Import>,
}

fn push_within<T>(list: &mut VecDeque<T>, most: usize, item: T) {
    list.truncate(most - 1);
    list.push_front(item);
}

/// The voters may have changed while an import was queued, and the followers would now refuse it, and us with it.
pub(super) fn withhold_unvouched(desk: &Desk, commands: &mut Vec<Command>) -> Vec<Import> {
    let is_vouched = |it: &Import| {
        let vouchers = it.certificate.signers().chain(it.endorsement.as_ref().map(|it| it.by));
        vouch_with_us(&desk.env.net, &desk.group.proposed_configs(), vouchers)
    };
    let withheld = commands.extract_if(.., |command| matches!(command, Command::Import(it) if !is_vouched(it)));
    imports_among(&Vec::from_iter(withheld)).cloned().collect()
}

/// Followers demand it in any entry that follows the switch to its rules, which we may not have applied yet.
pub(super) fn countersign(Desk { env, group, state, .. }: &Desk, commands: &mut Vec<Command>) {
    let is_about_to = || {
        let mut logged = group.entries_after(group.applied()).flat_map(|(_, it)| Proposal::of(env.game, it)).flatten();
        let out = &mut Applied::default();
        logged.any(|it| {
            matches!(it.commands.first(), Some(Command::Rebase(_) | Command::Switch { .. } | Command::OldSwitch(_)))
        }) && State::replay(env.game, &env.net.world, env.planted, group.checkpoint(), group.entries(), out)
            .is_some_and(|it| it.wants_countersignatures())
    };
    if imports_among(commands).next().is_some()
        && group.proposed_configs().iter().any(|config| config.voters().count() >= SHED_FLOOR)
        && (state.wants_countersignatures() || is_about_to())
    {
        let signed = Countersignature::new(&env.net.identity, &env.net.world, state.id(), commands);
        commands.push(Command::Countersign(Box::new(signed)));
    }
}

impl Coordinator {
    pub fn on_import(&mut self, desk: &mut Desk, teller: Contact, import: Import) {
        let (subject, imports) = (import.subject(&desk.env.net.world, self.cell), &mut self.imports);
        if !import.certificate.names_a_majority() {
            push_within(&mut imports.ahead, MAX_AHEAD, (subject, import));
            return self.complete(desk, subject);
        }
        imports.ahead.retain(|it| it.0 != subject);
        if let Some(at) = imports.taken.iter().position(|&it| it == subject) {
            imports.taken.remove(at);
        } else if import.certificate.certifies(subject) {
            if desk.env.routes.knows_signers(import.from, &import.certificate) {
                return self.take_import(desk, import);
            }
            let Import { from, export, certificate, cut, .. } = import;
            let again =
                CellRequest::FromCell { from, hint: Hint::default(), body: CellMessage::of(export, cut, certificate) };
            desk.env.routes.seek_signers(&mut desk.env.net, from, Some((teller, Message::Request(self.cell, again))));
        }
    }

    pub(super) fn on_attested(&mut self, desk: &mut Desk, voter: PeerId, subject: Subject, attestation: Attestation) {
        push_within(&mut self.imports.early, MAX_EARLY, (voter, subject, attestation));
        self.complete(desk, subject);
    }

    fn complete(&mut self, desk: &mut Desk, subject: Subject) {
        let Imports { ahead, early, taken, .. } = &mut self.imports;
        let Some(at) = ahead.iter().position(|it| it.0 == subject) else { return };
        let Import { from, certificate, .. } = &mut ahead[at].1;
        early.iter().filter(|it| it.1 == subject).for_each(|&(voter, _, it)| _ = certificate.add(subject, voter, it));
        early.retain(|it| it.1 != subject);
        if certificate.certifies(subject)
            && desk.env.routes.knows_signers(*from, certificate)
            && let Some((.., import)) = ahead.remove(at)
        {
            push_within(taken, MAX_AHEAD, subject);
            self.take_import(desk, import);
        }
    }

    /// A certificate may soon come from `source`, and is not to wait for a follower's endorsement.
    pub(super) fn seek_endorsement(&self, Desk { env, group, .. }: &mut Desk, source: CellId) {
        if env.routes.lacks_endorsement(&env.net, group.config(), source) {
            // A crowd's would be too many for the nearest follower.
            let in_haste = self.audience.len() < CROWD;
            env.routes.seek_endorsement(&mut env.net, (self.cell, group.config()), source, Vec::new(), in_haste);
        }
    }

    pub fn on_endorsed(&mut self, desk: &mut Desk, source: CellId) {
        let ready;
        (ready, self.imports.unendorsed) = self.imports.unendorsed.drain(..).partition(|it| it.from == source);
        ready.into_iter().rev().for_each(|import| self.take_import(desk, import));
    }

    fn await_endorsement(&mut self, Desk { env, group, .. }: &mut Desk, import: Import) {
        let in_haste = matches!(import.export, Export::Delivery(_)) && self.audience.len() < CROWD;
        let signers = import.certificate.signers().collect();
        env.routes.seek_endorsement(&mut env.net, (self.cell, group.config()), import.from, signers, in_haste);
        self.imports.unendorsed.retain(|it| it.from != import.from || !it.export.repeats(&import.export));
        push_within(&mut self.imports.unendorsed, MAX_UNENDORSED, import);
    }

    /// Undoes the queueing of an import, and takes it afresh.
    pub(super) fn retake_import(&mut self, desk: &mut Desk, import: Import) {
        let now = desk.env.net.now;
        match import.export {
            Export::Delivery(ref it) => _ = self.under_way.remove(&Repeatable::Arrival(import.from, it.number)),
            Export::Notice(TransferNotice::Delivered(it, _)) => self.outbox.add(now, OutboxItem::Deliver(it.number)),
            Export::Notice(TransferNotice::Noted(player, _)) => self.outbox.add(now, OutboxItem::TellHome(player)),
            Export::Notice(TransferNotice::Moved(..)) => {}
        }
        self.take_import(desk, import);
    }

    fn take_import(&mut self, desk: &mut Desk, mut import: Import) {
        let (now, from) = (desk.env.net.now, import.from);
        match desk.env.routes.endorsement(&desk.env.net, &desk.group.proposed_configs(), from, &import.certificate) {
            Some(endorsement) => import.endorsement = endorsement,
            None => return self.await_endorsement(desk, import),
        }
        let command = |import| Command::Import(Box::new(import));
        match import.export {
            Export::Delivery(ref delivery) => {
                let departure = Departure { number: delivery.number, epoch: delivery.traveller.epoch };
                let player = delivery.traveller.player;
                match desk.state.border.receipt_of(from, departure, player) {
                    Receipt::New => self.submit_once(now, Repeatable::Arrival(from, departure.number), command(import)),
                    receipt => self.answer_delivery(desk, from, (departure, player), receipt),
                }
            }
            Export::Notice(notice) if !desk.state.awaits(&desk.env.net.world, from, notice) => {}
            Export::Notice(TransferNotice::Delivered(departure, _)) => {
                if self.outbox.finish(OutboxItem::Deliver(departure.number)) {
                    self.submit_casually(now, command(import));
                }
            }
            Export::Notice(TransferNotice::Moved(player, to)) => match desk.state.homed.get(&player) {
                Some(known) if known.crossings >= to.crossings => {
                    self.export(desk, from, Export::Notice(TransferNotice::Noted(player, to.crossings)))
                }
                _ => self.submit(now, command(import)),
            },
            Export::Notice(TransferNotice::Noted(player, _)) => {
                if self.outbox.finish(OutboxItem::TellHome(player)) {
                    self.submit_casually(now, command(import));
                }
            }
        }
    }

    /// The source gives up its copy of the avatar on this answer, so it gets none on a guess.
    pub(super) fn answer_delivery(
        &mut self,
        desk: &mut Desk,
        source: CellId,
        (departure, player): (Departure, PlayerId),
        receipt: Receipt,
    ) {
        if receipt != Receipt::New {
            desk.env.net.rare(self.cell, Rare::DeliveryRepeated);
        }
        let has_accepted_a_loss = |hint: &Hint| Era::of(hint.epoch) > Era::of(departure.epoch);
        match receipt {
            Receipt::Forked => desk.env.raise(source, Trouble::Forked, None),
            Receipt::Finished if !desk.env.routes.hint(source).is_some_and(has_accepted_a_loss) => {}
            _ => self.export(desk, source, Export::Notice(TransferNotice::Delivered(departure, player))),
        }
    }
}
