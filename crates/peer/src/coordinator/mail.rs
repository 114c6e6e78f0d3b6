//! Taking in what is posted to the players whose home this cell is.

use protocol::Tag;
use wire::{Contact, PlayerId};

use super::{Coordinator, Desk, Question, Repeatable};
use crate::cell::{Command, Mail, Posting};
use crate::message::Answer;

impl Coordinator {
    pub(super) fn on_mail(&mut self, desk: &mut Desk, from: Contact, serial: Tag, posting: Box<Posting>) {
        let net = &mut desk.env.net;
        let sender = net.player_at(from.id);
        if let Some(login) = desk.state.login_that_fences(sender, &posting) {
            return net.answer(&from, self.cell, Answer::Fenced(login));
        }
        if let Some(stamp) = desk.state.stamp_lacked(sender, &posting) {
            return net.answer(&from, self.cell, Answer::Unstamped(serial, stamp));
        }
        let members = desk.group.config().members.len() - 1;
        if desk.state.lead_to(posting.mail.to).is_some()
            && (self.audience.len() <= 1 || self.pacing.has_its_turn(net, sender, posting.mail.action.len(), members))
        {
            self.judge_mail(desk, from, serial, posting, false);
        }
    }

    /// It is refused only once it `has_waited` for an entry, since a deposed coordinator may not know that it is saved.
    pub(super) fn judge_mail(
        &mut self,
        desk: &mut Desk,
        from: Contact,
        serial: Tag,
        posting: Box<Posting>,
        has_waited: bool,
    ) {
        let logged = desk.env.net.as_logged(from);
        let (now, kind) = (desk.env.net.now, Repeatable::Mail(logged.id, posting.mail.to));
        if logged.id == posting.mail.to || desk.state.game_counts_read_letters() {
            return self.submit(now, Command::Post(logged, serial, posting));
        }
        match self.is_its_turn(desk, kind).then(|| lack_of_room(desk, logged.id, &posting.mail)) {
            Some(None) => {
                self.submit(now, Command::Post(logged, serial, posting));
                self.take_turn(desk, from, kind);
            }
            Some(breach) if has_waited => desk.env.net.answer(&from, self.cell, Answer::Posted(serial, breach)),
            _ => self.ask(now, from, Question::Mail(serial, posting)),
        }
    }
}

/// Why the mail must be refused, if it would push out a letter that has not been shown.
fn lack_of_room(desk: &Desk, from: PlayerId, mail: &Mail) -> Option<game::Breach> {
    let state = desk.state;
    let breach = state.game.cell().lacks_room(from, mail.to, &mail.action)?;
    let markers = || desk.group.config().members.iter().map(|it| it.contact.id).chain([mail.to]);
    let is_read = |letter: &game::Letter| {
        letter.from == from && markers().any(|by| state.has_read_mark(by, mail.to, letter.hash))
    };
    (!state.has_had(from, mail) && !state.letters_to(mail.to).iter().any(is_read)).then_some(breach)
}
