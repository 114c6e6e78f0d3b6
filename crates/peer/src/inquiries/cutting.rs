//! Telling a cell a cut's number, and believing its image only on the signatures of its voters.

use protocol::{Reply, Tag};
use wire::{CellId, Contact, Data, encode};

use super::{Inquiries, Inquiry, Subject};
use crate::cell::{Cut, ExportSummary};
use crate::env::Env;
use crate::message::{Answer, CutAnswer, Message};

impl Inquiries {
    pub fn on_cut(&mut self, env: &mut Env, from: Contact, serial: Tag, cell: CellId, mut answer: CutAnswer) {
        let Env { net, routes, .. } = env;
        let asked = self.open.iter().find(|it| (it.serial, it.cell) == (serial, cell));
        let Some(&Inquiry { subject: Subject::Cut(cut), .. }) = asked else { return };
        match &mut answer {
            CutAnswer::Number(number) if number.is_plausible(net.date()) => {}
            // No other cell would take up a later one.
            CutAnswer::Number(number) => *number = Cut::default(),
            CutAnswer::Image(shown) => {
                let summary = ExportSummary::Image { image: shown.image.clone(), now: shown.now };
                if !shown.certificate.certifies(summary.subject(&net.world, (cell, cell), cut)) {
                    return;
                }
                if !routes.knows_signers(cell, &shown.certificate) {
                    let again = Message::Answer(cell, Answer::Cut(serial, answer));
                    return routes.seek_signers(net, cell, Some((from, again)));
                }
            }
        }
        if let Some(Inquiry { client, tag, .. }) = self.close(|it| matches!(it, Subject::Cut(_)), serial, cell) {
            net.reply(client, Reply::Read { tag, data: Data(encode(&answer)) });
        }
    }
}
