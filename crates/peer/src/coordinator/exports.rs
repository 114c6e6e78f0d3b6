//! Gathering the certificate that each [`Export`] needs.
//!
//! The coordinator applies a new entry ahead of its commit, and asks for signatures beside the appends. They come back beside
//! the acknowledgments, so committing yields the certificate. If it has not, or if an earlier coordinator committed the entry,
//! the voters are asked again, and sign what they have applied. Nothing here has a timer, since each export is repeated until it is answered.
//!
//! A delivery also goes ahead with the coordinator's signature alone. The followers send theirs straight after it, which saves a trip (`imports.rs`).

use std::time::Duration;

use group::{Attestation, ExportCertificate, Group, Subject};
use wire::{CellId, Index, PeerId, Time};

use super::{Coordinator, Desk};
use crate::cell::{Cut, Export, StateAhead, may_export};
use crate::env::Env;
use crate::message::{CellMessage, Message, SigningRequest, SigningTalk};
use crate::sizes::CROWD;

/// A certificate serves for a few repeats. Its receiver may not know these signers, so they are then gathered afresh.
const KEPT_FOR: Duration = Duration::from_secs(3);
/// One that had to be gathered again may be for a frozen cell. Each gathering wakes every voter, and costs an entry.
const REGATHERED_KEPT_FOR: Duration = Duration::from_secs(30);
/// Signatures are awaited for longer than the slowest group takes to commit.
const AWAITED_FOR: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Exports {
    open: Vec<Gathering>,
    ahead: StateAhead,
    /// The last entry that has been looked through.
    foreseen: Index,
    /// The last destination that has said so.
    crowded: Option<CellId>,
}

impl Exports {
    pub fn note_crowding(&mut self, destination: CellId, is_crowded: bool) {
        if is_crowded || self.crowded == Some(destination) {
            self.crowded = is_crowded.then_some(destination);
        }
    }
}

struct Gathering {
    export: Export,
    request: SigningRequest,
    subject: Subject,
    certificate: ExportCertificate,
    stage: Stage,
    until: Time,
    is_regathered: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Our own disk has yet to take its entry.
    Proposed,
    /// Nobody waits for it to be sent.
    Idle,
    /// It is committed, and goes as soon as it is certified.
    Due,
}

impl Gathering {
    fn new(env: &Env, group: &Group, (from, to): (CellId, CellId), index: Index, cut: Cut, export: Export) -> Self {
        let tell = env.routes.coordinator(to).filter(|_| matches!(export, Export::Delivery(_)));
        let request = SigningRequest { index, to, summary: export.summary(), cut, tell };
        Self {
            export,
            subject: request.summary.subject(&env.net.world, (from, to), cut),
            request,
            certificate: ExportCertificate::for_voters_of(group.config()),
            stage: Stage::Proposed,
            until: env.net.now + KEPT_FOR,
            is_regathered: index <= group.applied(),
        }
    }

    fn request_in(&self, cell: CellId) -> Message {
        Message::Signing(cell, SigningTalk::Sign(Box::new(self.request.clone())))
    }

    fn message(&self) -> (CellId, CellMessage) {
        (self.request.to, CellMessage::of(self.export.clone(), self.request.cut, self.certificate.clone()))
    }

    fn sign(&mut self, Env { net, .. }: &Env, receipt: Option<group::Receipt>) {
        if self.lacks(net.me.id) {
            self.certificate.add(
                self.subject,
                net.me.id,
                self.certificate.attest(&net.identity, self.subject, receipt),
            );
        }
    }

    fn lacks(&self, voter: PeerId) -> bool {
        !self.certificate.names_a_majority()
            && self.certificate.voters().contains(&voter)
            && self.certificate.signers().all(|signer| signer != voter)
    }
}

impl Coordinator {
    /// Looks through the entries whose appends are about to leave.
    pub fn foresee_exports(&mut self, env: &Env, group: &Group) {
        let Exports { open, ahead, foreseen, crowded } = &mut self.exports;
        if group.epoch() != self.epoch || group.config().voters().count() == 1 {
            return;
        }
        ahead.keep_up((env.game, &env.net.world, env.planted), group);
        for (index, entry) in group.entries_after(group.applied().max(*foreseen)) {
            *foreseen = index;
            if may_export(env.game, entry)
                && let Some((state, facts)) = ahead.at((env.game, &env.net.world, env.planted), group, index)
            {
                for (to, export) in facts.iter().filter_map(|fact| state.export_of(&env.net.world, fact)) {
                    let mut gathering = Gathering::new(env, group, (self.cell, to), index, state.cut(), export);
                    // A crowd that gathers or goes home cannot afford to have each avatar sent twice.
                    let has_a_crowd = self.audience.len() >= CROWD || *crowded == Some(to);
                    gathering.request.tell.take_if(|_| has_a_crowd || env.net.is_backed_up());
                    open.push(gathering);
                }
            }
        }
        ahead.drop_if_small();
    }

    /// What is to go to a voter with this message.
    pub fn signing_requests(&self, voter: PeerId, message: &group::Message) -> impl Iterator<Item = Message> {
        let is_in =
            move |it: &&Gathering| it.lacks(voter) && message.numbered_entries().any(|(at, _)| at == it.request.index);
        self.exports.open.iter().filter(is_in).map(|it| it.request_in(self.cell))
    }

    /// Signs what our own disk now has.
    pub(super) fn tend_exports(&mut self, desk: &mut Desk) {
        let (now, applied) = (desk.env.net.now, desk.group.applied());
        self.exports.open.retain(|it| {
            now < it.until || it.request.index > applied || it.stage == Stage::Due && now < it.until + AWAITED_FOR
        });
        let mut ahead = Vec::new();
        for gathering in self.exports.open.iter_mut().filter(|it| it.stage == Stage::Proposed) {
            let own = desk.group.own_receipt().and_then(|own| desk.group.receipt_for(gathering.request.index, own));
            if own.is_some() {
                gathering.stage = Stage::Idle;
                gathering.sign(desk.env, own);
                ahead.extend(gathering.request.tell.map(|_| gathering.message()));
            }
        }
        ahead.into_iter().for_each(|(to, body)| _ = self.send_to_cell(desk, to, body));
    }

    /// Sends something that the applied state bears out, as soon as it has a certificate.
    pub(super) fn export(&mut self, desk: &mut Desk, to: CellId, export: Export) {
        let (open, config, cut) = (&mut self.exports.open, desk.group.config(), desk.state.cut());
        let earlier = open.extract_if(.., |it| it.request.to == to && it.export.repeats(&export)).next();
        let mut gathering = earlier
            // Voters sign only with the number that they have now.
            .filter(|it| it.certificate.is_for(config) && (it.request.cut == cut || it.certificate.names_a_majority()))
            .unwrap_or_else(|| {
                Gathering::new(desk.env, desk.group, (self.cell, to), desk.group.applied(), cut, export)
            });
        gathering.stage = Stage::Due;
        gathering.sign(desk.env, None);
        for voter in config.voters().filter(|it| gathering.lacks(it.contact.id)) {
            if desk.env.net.standing(voter.contact.id) != group::Standing::Down {
                desk.env.net.send(&voter.contact, gathering.request_in(self.cell));
            }
            // A follower hears of a commit only with the next entry.
            self.propose_by = desk.env.net.now;
        }
        open.push(gathering);
        self.send_certified(desk);
    }

    pub fn on_signed(&mut self, desk: &mut Desk, voter: PeerId, subject: Subject, attestation: Attestation) {
        for gathering in self.exports.open.iter_mut().filter(|it| it.subject == subject && it.lacks(voter)) {
            gathering.certificate.add(subject, voter, attestation);
        }
        self.send_certified(desk);
        self.on_image_signed(desk, voter, subject, attestation);
        self.custodian.on_signed(desk, voter, subject, attestation);
    }

    fn send_certified(&mut self, desk: &mut Desk) {
        let is_ready = |it: &&mut Gathering| it.stage == Stage::Due && it.certificate.names_a_majority();
        while let Some(gathering) = self.exports.open.iter_mut().find(is_ready) {
            gathering.stage = Stage::Idle;
            if std::mem::take(&mut gathering.is_regathered) {
                gathering.until = desk.env.net.now + REGATHERED_KEPT_FOR;
            }
            let (to, body) = gathering.message();
            self.send_to_cell(desk, to, body);
        }
    }
}
