//! A player's action: answered from the record, refused for want of room, held for its predecessor, or submitted to the log.

use std::time::Duration;

use protocol::{Outcome, Refusal};
use wire::{Bytes, Contact, Hash, PlayerId, Signature, Time};

use super::throttle::{Applicant, INSISTENT};
use super::{Coordinator, Desk, FULL_QUEUE};
use crate::Rare;
use crate::cell::{
    Command, Complaint, Consent, FencingToken, Login, Ordinal, RECORDED_ACTIONS, Recall, RequestKey, Sequence, Timing,
};
use crate::message::{Answer, PlayerAt};

/// One copy of an action.
pub(super) struct Asking {
    pub player: PlayerId,
    pub peer: Contact,
    pub login: u32,
    pub key: RequestKey,
    pub sequence: Sequence,
    /// `None` if it was meant for another cell.
    pub action: Option<Bytes>,
    pub is_repeat: bool,
    pub signature: Signature,
    /// Since its client asked.
    pub waited: Duration,
}

impl Asking {
    pub fn len(&self) -> usize {
        size_of::<Self>() + self.action.as_ref().map_or(0, Bytes::len)
    }
}

impl Coordinator {
    /// A voter is watching what comes of this, so it is not refused for want of room.
    pub fn on_complaint(&mut self, desk: &mut Desk, player: PlayerId, complaint: Option<Box<Complaint>>) {
        let now = desk.env.net.now;
        self.propose_by = now;
        if let Some(command @ Command::Act { token, key, sequence, .. }) =
            complaint.and_then(|it| desk.state.redress(&desk.env.net.world, player, &it))
            && let undecided = self.undecided.entry(token).or_default()
            && !undecided.iter().any(|&(it, _)| it == key)
        {
            undecided.push((key, sequence.ordinal));
            self.submit(now, command);
        }
    }

    pub(super) fn on_act(&mut self, desk: &mut Desk, asking: Asking) {
        let player = asking.player;
        self.consider(desk, asking);
        self.release_early(desk, player);
    }

    pub(super) fn release_early(&mut self, desk: &mut Desk, player: PlayerId) {
        while let Some(asking) = self.early.take_due(player, self.last_in_line(desk, player)) {
            self.consider(desk, asking);
        }
    }

    /// The last of the player's actions that will have been decided before one that is submitted now.
    fn last_in_line(&self, desk: &Desk, player: PlayerId) -> Ordinal {
        let Some((token, session)) = desk.state.session(player) else { return Ordinal::default() };
        self.undecided.get(&token).into_iter().flatten().map(|&(_, it)| it).fold(session.decided(), Ordinal::max)
    }

    fn consider(&mut self, desk: &mut Desk, asking: Asking) {
        let Asking { player, peer, login, key, sequence, signature, waited, .. } = asking;
        let timing = sequence.timing(self.last_in_line(desk, player));
        let (net, cell) = (&mut desk.env.net, self.cell);
        let is_its_own = |it: Login| it.number == login && it.machine(player) == peer.id;
        let Some((token, session)) = desk.state.session(player).filter(|(_, session)| is_its_own(session.login)) else {
            return match desk.state.session(player) {
                Some((_, session)) => net.answer(&peer, cell, Answer::Fenced(session.login)),
                None => self.redirect(desk, peer),
            };
        };
        self.audience.hear(net, peer);
        match session.recall(key) {
            Recall::Known(_) if net.is_backed_up() && self.answers.may_pass_over(peer.id, key, waited) => return,
            // The words on it may be lost. Another entry repeats the recorded outcome, and changes nothing.
            Recall::Known(_) if self.answers.withdraw(peer.id, key) => {
                return self.refuse_in_the_log(net.now, token, asking, Refusal::Overtaken);
            }
            Recall::Known(_) if self.undecided.get(&token).is_some_and(|it| it.iter().any(|&(of, _)| of == key)) => {
                return;
            }
            // Its event is held for the voters' words.
            Recall::Known(Outcome::Saved { cell: of, version })
                if of == cell && desk.env.feeds.is_holding(cell, version) =>
            {
                return;
            }
            Recall::Known(outcome) => {
                net.rare(cell, Rare::RetryAnsweredFromRecord);
                return net.answer(&peer, cell, Answer::Outcome(key, outcome));
            }
            Recall::New => {}
        }
        self.early.displace(net, cell, &asking);
        if timing == Timing::Early {
            return self.early.hold(net, cell, asking);
        }

        let undecided = self.undecided.get(&token).map_or(&[][..], Vec::as_slice);
        if undecided.iter().any(|&(it, _)| it == key) {
            return;
        }
        let has_room = undecided.len() < RECORDED_ACTIONS && self.queue.len() < FULL_QUEUE;
        if !self.throttle.counts(net.now, player) || !has_room {
            return net.answer(&peer, cell, Answer::Overloaded(key));
        }
        let action = match &asking.action {
            None => return self.refuse_in_the_log(net.now, token, asking, Refusal::LeftTheCell),
            Some(_) if timing == Timing::Overtaken => {
                return self.refuse_in_the_log(net.now, token, asking, Refusal::Overtaken);
            }
            Some(it) if !desk.state.has_rules_for(it) => {
                return self.refuse_in_the_log(net.now, token, asking, Refusal::TooNew);
            }
            Some(action) => action.clone(),
        };
        if let Some(Ok(to)) = desk.state.game.destination(player, &action) {
            return self.begin_crossing(
                desk,
                PlayerAt::new(player, peer),
                token,
                (key, sequence),
                (action, signature),
                (to, waited),
            );
        }
        let members = desk.group.config().members.len() - 1;
        let copies = self.cascade.copies(desk.group);
        let queued = self.queued_bytes * copies;
        let (wait, queued) = (self.pacing.wait(net, queued), self.throttle.time_for(net, queued));
        let applicant = Applicant { bytes: action.len(), ahead: undecided.len(), waited };
        if self.audience.len() > 1 && !self.throttle.admits(net.now, applicant, wait, queued) {
            // Its player could not call it refused, and all its later actions would wait for it.
            if asking.is_repeat {
                return self.refuse_in_the_log(net.now, token, asking, Refusal::Overloaded);
            }
            return net.answer(&peer, cell, Answer::Overloaded(key));
        }
        if self.audience.len() > 1 && !self.pacing.has_its_turn(net, player, action.len(), members) {
            if asking.is_repeat && waited >= INSISTENT {
                return self.refuse_in_the_log(net.now, token, asking, Refusal::Overloaded);
            }
            return net.answer(&peer, cell, Answer::NotYet(key));
        }
        if self.panics.must_wait(net.now, player) {
            return net.answer(&peer, cell, Answer::NotYet(key));
        }
        self.undecided.entry(token).or_default().push((key, sequence.ordinal));
        let is_spared = desk.state.can_spare_signature(player, key, sequence, &action)
            && !self.panics.needs_signature(net.now, player);
        let signature = Some(signature).filter(|_| !is_spared);
        self.submit(net.now, Command::Act { token, key, sequence, action, signature });
    }

    /// Another copy may be on its way, so only the log can say that none will be saved.
    fn refuse_in_the_log(&mut self, now: Time, token: FencingToken, asking: Asking, why: Refusal) {
        let Asking { key, sequence, signature, .. } = asking;
        let action = asking.action.map_or(Consent::ASTRAY, |it| Hash::of(&it));
        self.undecided.entry(token).or_default().push((key, sequence.ordinal));
        self.submit(now, Command::Abort { token, key, sequence, why, action, signature });
    }
}
