//! Probation and approval: asking the moderators for this peer's, and holding other peers to theirs.

use std::time::Duration;

use wire::{CellId, Contact, PeerId, Screening, Time};

use crate::Peer;
use crate::message::{BanTalk, CellRequest, Message, VettingTalk};

/// The pause between two requests doubles from the first figure to the second.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(120));
/// After the inbox was full, and after it has listed this peer. A whole launch may be waiting.
const REST: (Duration, Duration) = (Duration::from_mins(15), Duration::from_hours(6));
/// No gossip reaches a peer that waits outside, and little reaches a visitor. So they ask.
const POLL_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct ApprovalRequest {
    ask_at: Time,
    pause: Duration,
    poll_at: Time,
}

impl Peer {
    pub(super) fn seek_approval(&mut self) {
        let (lineages, me) = (&self.env.net.lineages, self.env.net.me.id);
        let (now, screening) = (self.env.net.now, lineages.screening_of(me));
        if screening == Screening::None || lineages.is_expelled(me) {
            // An approval can be undone, and a ban can end.
            self.approval_request = ApprovalRequest::default();
            return;
        }
        let (me, env, request) = (self.friends.get(self.env.net.player()), &mut self.env, &mut self.approval_request);
        let Some(cell) = env.net.inbox_cell() else { return };
        if now >= request.ask_at {
            env.request(cell, CellRequest::AskApproval(me.name.unwrap_or_default()));
            (!request.pause.is_zero()).then(|| env.doubt(cell));
            request.pause = (request.pause * 2).clamp(ASK_AGAIN.0, ASK_AGAIN.1);
            request.ask_at = now + request.pause;
        }
        let net = &mut env.net;
        let door = self.visitor.as_ref().map(|it| it.nearby);
        if (screening == Screening::Approval || door.is_some()) && now >= request.poll_at {
            request.poll_at = now + POLL_EVERY;
            let anybody =
                door.or_else(|| net.any_warm_acquaintance()).or_else(|| net.rng.choice(net.overlay.contacts()));
            anybody.inspect(|it| net.send(it, Message::Bans(BanTalk::IsApproved(me.peer))));
        }
    }

    /// A fellow member whose approval has been undone loses its seats.
    pub(super) fn check_approvals(&mut self) {
        let net = &mut self.env.net;
        for peer in net.lineages.ask_for_approvals(|peer| self.host.is_partner(peer)) {
            net.links.contact(peer).inspect(|it| net.send(it, Message::Bans(BanTalk::IsApproved(peer))));
            self.host.on_peer(peer, false);
        }
    }

    pub(super) fn on_listed(&mut self, cell: CellId, is_listed: bool) {
        if self.env.net.inbox_cell() == Some(cell) {
            self.approval_request.ask_at = self.env.net.now + if is_listed { REST.1 } else { REST.0 };
            self.approval_request.pause = Duration::ZERO;
        }
    }

    pub(super) fn is_barred(&self, peer: PeerId, action: &[u8]) -> bool {
        self.env.net.lineages.screening_of(peer) == Screening::Probation && !self.env.game.is_harmless(action)
    }

    /// A player's own peer refuses such an action. So its sender has altered code, or an approval that is not known
    /// here. It is asked for that, and sends the action again.
    pub(super) fn breaks_probation(&mut self, from: Contact, message: &Message) -> bool {
        let is_barred = match message {
            Message::Request(_, CellRequest::Act { action, .. }) => self.is_barred(from.id, action),
            Message::Request(_, CellRequest::Unanswered(Some(it))) => self.is_barred(from.id, &it.action),
            // Another player's complaint must be settled, or one who hid its approval from us could have us replaced.
            Message::Vetting(_, VettingTalk::Unanswered(player, Some(it))) => {
                *player == from.id && self.is_barred(from.id, &it.action)
            }
            Message::Request(_, CellRequest::Mail(_, it)) => {
                !it.mail.is_read_mark() && self.is_barred(from.id, &it.mail.action)
            }
            _ => false,
        };
        let net = &mut self.env.net;
        if is_barred && from.id != net.me.id && net.lineages.should_ask(net.now, from.id) {
            net.send(&from, Message::Bans(BanTalk::IsApproved(net.player_at(from.id))));
        }
        is_barred
    }
}
