//! Telling a cell a cut's number, and believing its image only on the signatures of its voters.

use protocol::{Reply, Tag};
use wire::{CellId, Contact, Data, encode};

use super::{Inquiries, Inquiry, Subject};
use crate::cell::tree::ROOT;
use crate::cell::{Cut, ExportSummary};
use crate::env::Env;
use crate::message::{Answer, CellRequest, CopyTalk, CutAnswer, Message};

/// Each repeats its question, so these need no timer.
const MAX_AWAITING_LIFE: usize = 16;

impl Inquiries {
    /// A coordinator tells its number only once a majority has shown that it still is that. But if it has the friend's key, our
    /// question goes to the friend's machine instead, and all that shows is that two machines have that key.
    pub fn seek_a_sign_of_life(&mut self, env: &mut Env, friend: Contact, theirs: Tag) {
        let net = &mut env.net;
        if net.links.may_have_a_twin(net.now, friend.id) {
            let data = encode(&net.links.has_a_twin(net.now, friend.id));
            return net.send(&friend, Message::Copies(CopyTalk::Collected { serial: theirs, data }));
        }
        self.serial = self.serial.wrapping_add(1);
        self.awaiting_life.truncate(MAX_AWAITING_LIFE - 1);
        self.awaiting_life.insert(0, (self.serial, friend, theirs));
        env.request(ROOT, CellRequest::Cut(self.serial, Cut::default()));
    }

    pub fn on_cut(&mut self, env: &mut Env, from: Contact, serial: Tag, cell: CellId, mut answer: CutAnswer) {
        let Env { net, routes, .. } = env;
        for (_, friend, serial) in self.awaiting_life.extract_if(.., |it| (it.0, ROOT) == (serial, cell)) {
            net.send(&friend, Message::Copies(CopyTalk::Collected { serial, data: encode(&true) }));
        }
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
