//! Taking up a cut's number, and showing a backup the cell's image with a majority's signatures (`cell/cuts.rs`).

use std::collections::VecDeque;

use group::{Attestation, ExportCertificate, Standing, Subject};
use protocol::Tag;
use wire::{Contact, PeerId};

use super::{Coordinator, Desk, MAX_AUDITS, Question};
use crate::cell::{Command, Cut, ExportSummary, imports_among};
use crate::message::{Answer, CutAnswer, Message, ShownImage, SigningRequest, SigningTalk};

#[derive(Default)]
pub(super) struct Cutting {
    /// The latest number that a backup has told us.
    told: Cut,
    /// Answers that wait for signatures, the latest first. A backup repeats its question, so they need no timer.
    unsigned: VecDeque<(Contact, Tag, Subject, Box<ShownImage>)>,
}

impl Coordinator {
    pub(super) fn on_cut_request(&mut self, desk: &Desk, from: Contact, tag: Tag, cut: Cut) {
        if cut.is_plausible(desk.env.net.date()) {
            self.cutting.told = self.cutting.told.max(cut);
        }
        self.ask(desk.env.net.now, from, Question::Cut(tag, cut));
    }

    /// What an entry with these commands needs. It changes nothing if one that is not yet applied has it too.
    pub(super) fn cut_for(&self, desk: &Desk, commands: &[Command]) -> Option<Command> {
        let imports = imports_among(commands).filter(|_| !desk.env.planted.has(wire::Bug::IgnoreCutOfImports));
        let number = imports.map(|import| import.cut).fold(self.cutting.told, Cut::max);
        (number > desk.state.cut()).then(|| Command::Cut { number, after: desk.group.last_index() })
    }

    pub(super) fn show_image(&mut self, desk: &mut Desk, asker: Contact, tag: Tag, cut: Cut) {
        let (net, cell, group) = (&mut desk.env.net, self.cell, &*desk.group);
        let Some(image) = desk.state.image(cut).cloned() else {
            return net.answer(&asker, cell, Answer::Cut(tag, CutAnswer::Number(desk.state.cut())));
        };
        let (now, checkpoint) = (desk.state.game.tick(), group.checkpoint());
        let mut openings = checkpoint.openings_with(&Vec::from_iter(group.history().cloned()));
        openings.retain(|&(index, _)| index <= image.index);
        let summary = ExportSummary::Image { image: image.clone(), now };
        let subject = summary.subject(&net.world, (cell, cell), cut);
        let request = SigningRequest { index: group.applied(), to: cell, summary, cut, tell: None };
        for voter in group.config().voters().map(|it| it.contact) {
            if voter.id != net.me.id && net.standing(voter.id) != Standing::Down {
                net.send(&voter, Message::Signing(cell, SigningTalk::Sign(Box::new(request.clone()))));
                // A follower hears of a commit only with the next entry.
                self.propose_by = net.now;
            }
        }
        let (epoch_history, certificate) =
            (checkpoint.epoch_history.clone(), ExportCertificate::for_voters_of(group.config()));
        let (me, own) = (net.me.id, certificate.attest(&net.identity, subject, None));
        let shown = Box::new(ShownImage { image, now, openings, epoch_history, certificate });
        self.cutting.unsigned.truncate(2 * MAX_AUDITS);
        self.cutting.unsigned.push_front((asker, tag, subject, shown));
        self.on_image_signed(desk, me, subject, own);
    }

    pub(super) fn on_image_signed(&mut self, desk: &mut Desk, voter: PeerId, subject: Subject, signed: Attestation) {
        self.cutting.unsigned.retain_mut(|(asker, tag, awaited, shown)| {
            let is_certified = *awaited == subject
                && shown.certificate.add(subject, voter, signed)
                && shown.certificate.names_a_majority();
            if is_certified {
                desk.env.net.answer(asker, self.cell, Answer::Cut(*tag, CutAnswer::Image(shown.clone())));
            }
            !is_certified
        });
    }
}
