//! A player's action: answered from the record, refused for want of room, or submitted to the log.

use std::time::Duration;

use protocol::Refusal;
use wire::{Bytes, Contact, Hash, PlayerId, Signature};

use super::rationing::can_make_an_exception;
use super::{CROWDED_QUEUE, Coordinator, Desk, FULL_QUEUE};
use crate::Rare;
use crate::cell::{Command, Complaint, Consent, RECORDED_ACTIONS, Recall, RequestKey};
use crate::message::{Answer, Load};
use crate::sizes::CROWD;

/// A player who still sends an action after this long cannot call it refused, since an earlier copy may be at large. If that
/// were turned away each time, it would stay unknown for as long as the cell is busy.
const INSISTENT: Duration = Duration::from_secs(5);

impl Coordinator {
    /// A voter is watching what comes of this, so it is not refused for want of room.
    pub fn on_complaint(&mut self, desk: &mut Desk, player: PlayerId, complaint: Option<Box<Complaint>>) {
        let now = desk.env.net.now;
        self.propose_by = now;
        if let Some(command @ Command::Act { token, key, .. }) =
            complaint.and_then(|it| desk.state.redress(&desk.env.net.world, player, &it))
            && let undecided = self.undecided.entry(token).or_default()
            && !undecided.contains(&key)
        {
            undecided.push(key);
            self.submit(now, command);
        }
    }

    /// There is no `action` if it was meant for another cell.
    pub(super) fn on_act(
        &mut self,
        desk: &mut Desk,
        player: Contact,
        login: u32,
        key: RequestKey,
        (action, signature): (Option<Bytes>, Signature),
        waited: Duration,
    ) {
        let (net, cell) = (&mut desk.env.net, self.cell);
        let Some((token, session)) = desk.state.session(player.id).filter(|(_, session)| session.login.number == login)
        else {
            return match desk.state.session(player.id) {
                Some((_, session)) => net.answer(&player, cell, Answer::Fenced(session.login)),
                None => self.redirect(desk, player),
            };
        };
        self.audience.hear(net, player);
        match session.recall(key) {
            Recall::Known(_) if net.is_backed_up() => return,
            Recall::Known(outcome) => {
                net.rare(cell, Rare::RetryAnsweredFromRecord);
                net.answer(&player, cell, Answer::Outcome(key, outcome));
                return self.have_borne_out(desk, player.id, key, outcome);
            }
            Recall::New => {}
        }

        // After a failover every player sends what has piled up, and that is no overload.
        // Under a heavy load a refusal from here would cost half of what the action does, and the announced rate soon ends the queue.
        let is_light = self.capacity.load() == Load::Light;
        let crowded = if is_light { CROWDED_QUEUE + 2 * self.audience.len() } else { FULL_QUEUE };
        let allowance = [RECORDED_ACTIONS, 2, 0]
            [usize::from(self.queue.len() >= crowded.min(FULL_QUEUE)) + usize::from(self.queue.len() >= FULL_QUEUE)];
        let undecided = self.undecided.get(&token).map_or(&[][..], Vec::as_slice);
        if undecided.contains(&key) {
            return;
        }
        if !self.capacity.admits(net.now, player.id, undecided.len() < allowance) {
            return net.answer(&player, cell, Answer::Overloaded(key));
        }
        let Some(action) = action.clone().filter(|action| desk.state.has_rules_for(action)) else {
            let (why, action) =
                action.map_or((Refusal::LeftTheCell, Consent::ASTRAY), |it| (Refusal::TooNew, Hash::of(&it)));
            // Another copy may be on its way, so only the log can say that none will be saved.
            self.undecided.entry(token).or_default().push(key);
            return self.submit(net.now, Command::Abort { token, key, why, action, signature });
        };
        if let Some(Ok(to)) = desk.state.game.destination(player.id, &action) {
            return self.begin_crossing(desk, player, token, key, (action, signature), to);
        }
        let members = desk.group.config().members.len() - 1;
        let copies = self.cascade.copies(desk.group);
        if self.audience.len() > 1 && self.forecast() < CROWD {
            let delay = self.budget.delay(net, || self.queue.iter().map(wire::encoded_len).sum::<usize>() * copies);
            let is_owed = waited >= INSISTENT && undecided.len() <= 1 && can_make_an_exception(action.len(), delay);
            if !is_owed && !self.rationing.admits(net.now, action.len(), delay, undecided.len()) {
                return net.answer(&player, cell, Answer::Overloaded(key));
            }
        }
        if self.audience.len() > 1 && !self.budget.admits(net, player.id, action.len(), members) {
            return net.answer(&player, cell, Answer::NotYet(key));
        }
        self.rationing.charge(net, action.len(), copies);
        self.undecided.entry(token).or_default().push(key);
        let signature = Some(signature).filter(|_| !desk.state.can_spare_signature(player.id, key, &action));
        self.submit(net.now, Command::Act { token, key, action, signature });
    }
}
