//! A home cell's part in invitations: recording permits, and counting their uses.
//!
//! The coordinator gives a key its half of an invite only once the applied state lists it as a guest. So no invite admits more than its
//! terms allow, whoever coordinates, and a guest that has lost its lineage can always have it again.
//! A public link has no limit to keep. Its guest waits only for an entry that shows the link not to have been withdrawn.

use protocol::Rejection;
use wire::{Branch, CodeId, Contact, Lineage, PeerId, Permit};

use super::{Coordinator, Desk, Question};
use crate::cell::{Command, InviteChange, MAX_LABEL, tree};
use crate::lineages::Entrant;
use crate::message::{AdmissionTalk, Admittance, Answer, Application, InviteRequest, Message};

impl Coordinator {
    pub(super) fn on_invite_request(&mut self, desk: &mut Desk, from: Contact, serial: u32, request: InviteRequest) {
        let (now, maker) = (desk.env.net.now, request.maker());
        let from_above = |code| {
            let (lineage, invite) = desk.state.invites.find(maker, code)?;
            lineage.verify(&desk.env.net.world)?.passes_through(from.id).then_some(invite)
        };
        match request {
            InviteRequest::List(_) => {}
            InviteRequest::Record(permit) => _ = self.record(desk, permit),
            InviteRequest::Withdraw(_, code) => {
                if from_above(code).is_some_and(|invite| !invite.is_withdrawn) {
                    self.submit(now, Command::Invites(InviteChange::Withdraw { maker, code }));
                }
            }
            InviteRequest::Spare(_, code, guest) => {
                if from_above(code).is_some_and(|invite| !invite.has_guest(guest)) {
                    let (name, date) = (String::new(), desk.env.net.date().as_secs());
                    self.submit(now, Command::Invites(InviteChange::Use { maker, code, guest, name, date }));
                }
            }
        }
        self.ask(now, from, Question::Invites { serial, maker });
    }

    pub(super) fn list_invites(&self, desk: &mut Desk, asker: Contact, serial: u32, maker: PeerId) {
        desk.env.net.answer(&asker, self.cell, Answer::Invites(serial, desk.state.invites.listing(maker)));
    }

    /// Anybody may bring a permit, since its maker has signed it. It is judged by its maker's standing. One that an
    /// expulsion has closed is recorded, but admits nobody.
    fn record(&mut self, desk: &mut Desk, permit: Box<Permit>) -> Result<(), Rejection> {
        let net = &desk.env.net;
        let maker = permit.verify(&net.world).ok_or(Rejection::Unknown)?;
        if tree::home_of(&net.world, maker.peer()) != self.cell || permit.stub.terms.label.chars().count() > MAX_LABEL {
            return Err(Rejection::Unknown);
        }
        if net.lineages.expulsions.expeller(&maker).is_some() {
            return Err(Rejection::Expelled);
        }
        if desk.state.invites.is_full_for(maker.peer()) {
            return Err(Rejection::Full);
        }
        let is_closed = net.lineages.expulsions.closes(maker.branch_of(permit.stub.grant.key));
        if desk.state.invites.find(maker.peer(), permit.stub.code).is_none() {
            self.submit(net.now, Command::Invites(InviteChange::Record(permit)));
        }
        if is_closed { Err(Rejection::Expelled) } else { Ok(()) }
    }

    pub(super) fn on_application(&mut self, desk: &mut Desk, from: Contact, application: Application) {
        let Application { maker, code, proof, name, permit, pardoned, ticket, came_by } = application;
        let key = desk.env.net.player_at(from.id);
        let is_waiting =
            |(asker, it, _): &(Contact, _, _)| asker.id == from.id && matches!(it, Question::Admission(..));
        if self.questions.iter().any(is_waiting) || !code.is_held_by(key, &proof) {
            return;
        }
        let is_its_own = |it: &Permit| it.stub.code == code && it.maker.peer() == maker;
        let permit = permit.filter(|permit| is_its_own(permit));
        let recorded = desk.state.invites.find(maker, code).map(|(chain, it)| (chain, &it.stub));
        let invite = recorded.or(permit.as_ref().map(|it| (&it.maker, &it.stub)));
        let lineage = invite.and_then(|(chain, _)| chain.verify(&desk.env.net.world));
        let last_expulsion = invite.and_then(|(_, stub)| stub.last_expulsion());
        let follows_undated = invite.is_some_and(|(_, stub)| stub.follows_undated_expulsions());
        let verdict = match (verdict(desk, key, maker, code), permit) {
            (Some(Err(Rejection::Unknown)), Some(permit)) => self.record(desk, permit).err().map(Err),
            // A new coordinator may have yet to apply the permit.
            (Some(Err(Rejection::Unknown)), None) => None,
            (verdict, _) => verdict,
        };
        if let Some(verdict) = verdict {
            return desk.env.net.answer(&from, self.cell, Answer::Admission(verdict));
        }
        let listed = lineage.iter().flat_map(Lineage::ancestry).flat_map(|above| invites_used(desk, above, key));
        let came_by = &Vec::from_iter(listed.chain(came_by));
        let entrant =
            Entrant { key, came_by, filter: pardoned, last_expulsion, follows_undated, maker: lineage.as_ref() };
        let net = &mut desk.env.net;
        if let Some(expulsion) = net.lineages.expulsions.unpardoned(entrant) {
            // A peer without a lineage hears no gossip.
            net.send(
                &from,
                Message::Admission(AdmissionTalk::Expulsions { expulsions: vec![expulsion], is_news: true }),
            );
            let why = if lineage.is_some() { Rejection::Outdated } else { Rejection::Unknown };
            return net.answer(&from, self.cell, Answer::Admission(Err(why)));
        }
        let ticket = ticket.filter(|it| desk.group.config().on_peer(it.by).is_some());
        // Whoever has no invite takes no place from those who have.
        if lineage.is_some()
            && let Some(ticket) = self.applicants.join(net, self.cell, key, ticket)
        {
            return net.answer(&from, self.cell, Answer::Queued(Box::new(ticket)));
        }
        let (now, date, name) = (desk.env.net.now, desk.env.net.date(), name.chars().take(MAX_LABEL).collect());
        let change = InviteChange::Use { maker, code, guest: key, name, date: date.as_secs() };
        if public_link(desk, maker, code).is_none() {
            self.submit(now, Command::Invites(change));
        }
        self.ask(now, from, Question::Admission(maker, code));
    }

    pub(super) fn answer_application(&self, desk: &mut Desk, applicant: Contact, maker: PeerId, code: CodeId) {
        let verdict = verdict(desk, desk.env.net.player_at(applicant.id), maker, code).or_else(|| {
            let mut admittance = public_link(desk, maker, code)?;
            admittance.introduced = desk.env.net.lineages.introductions.welcome(applicant);
            Some(Ok(admittance))
        });
        if let Some(verdict) = verdict {
            desk.env.net.answer(&applicant, self.cell, Answer::Admission(verdict));
        }
    }
}

/// Those of this maker, as far as this cell lists them. A key in a new folder cannot say itself.
fn invites_used(desk: &Desk, maker: &Lineage, guest: PeerId) -> Vec<Branch> {
    let invites = desk.state.invites.of(maker.peer()).flat_map(|it| &it.invites);
    invites.filter(|it| it.has_guest(guest)).map(|it| maker.branch_of(it.stub.grant.key)).collect()
}

fn public_link(desk: &Desk, maker: PeerId, code: CodeId) -> Option<Box<Admittance>> {
    let (chain, invite) = desk.state.invites.find(maker, code)?;
    invite.is_public().then(|| {
        Box::new(Admittance {
            maker: chain.clone(),
            stub: invite.stub.clone(),
            is_stranger: true,
            introduced: Vec::new(),
        })
    })
}

/// `None` if the invite would admit this key, and has yet to.
fn verdict(desk: &Desk, applicant: PeerId, maker: PeerId, code: CodeId) -> Option<Result<Box<Admittance>, Rejection>> {
    let (net, invites) = (&desk.env.net, &desk.state.invites);
    let found = invites.find(maker, code).and_then(|(chain, invite)| Some((chain.verify(&net.world)?, invite)));
    let Some((lineage, invite)) = found else { return Some(Err(Rejection::Unknown)) };
    let expulsions = &net.lineages.expulsions;
    let (above, branch) = (expulsions.expeller(&lineage), lineage.branch_of(invite.stub.grant.key));
    if invite.has_guest(applicant) {
        let is_expelled = expulsions.expeller_of_guest(&lineage, branch, applicant).is_some();
        return Some(if is_expelled {
            Err(Rejection::Expelled)
        } else {
            Ok(Box::new(Admittance {
                maker: lineage.chain(),
                stub: invite.stub.clone(),
                is_stranger: false,
                introduced: Vec::new(),
            }))
        });
    }
    let is_closed = above.is_some() || expulsions.closes(branch);
    let rejection = is_closed.then_some(Rejection::Expelled).or(invite.rejection(net.date().as_secs()));
    let is_full = !invite.is_public() && invites.lacks_room(maker)(invite);
    rejection.or(is_full.then_some(Rejection::Full)).map(Err)
}
