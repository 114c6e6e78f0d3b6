//! Reports, newcomers who ask for approval, and moderators' requests. What would change nothing reaches no log.

use protocol::Tag;
use wire::{Contact, PeerId};

use super::{Coordinator, Desk};
use crate::cell::{Command, Declined, MAX_LABEL, Matter, tree};
use crate::message::{Answer, ModerationAnswer, ModerationRequest};
use crate::net::Signal;

impl Coordinator {
    pub(super) fn on_moderation(&mut self, desk: &mut Desk, from: Contact, serial: Tag, request: ModerationRequest) {
        let (net, state) = (&mut desk.env.net, desk.state);
        let logged = net.as_logged(from);
        // This peer's order may be ahead of the cell's, and then heads the next entry.
        let is_moderator = net.lineages.bans.authority_of(&net.world, from.id).is_some();
        let answer = match request {
            ModerationRequest::Submit(submission) => match submission.matter {
                Matter::Report { .. } if net.inbox_cell() != Some(self.cell) => return,
                Matter::File(_) if self.cell != tree::ROOT => return,
                Matter::Resolve { .. } | Matter::Intervene(_) | Matter::EraseName(..) if !is_moderator => {
                    return net.tell_any_rank(&from);
                }
                ref matter if let Some(result) = state.foregone(logged.id, matter) => ModerationAnswer::Done(result),
                _ if !submission.is_from(logged.id, &net.world, self.cell) => return,
                _ => {
                    return self.submit(
                        net.now,
                        Command::Moderate { from: logged, serial, date: net.lineages.bans.date, submission },
                    );
                }
            },
            ModerationRequest::BannedKeys => ModerationAnswer::BannedKeys(state.additions.rulings.banned_keys()),
            // It may have an order that has yet to come here, and asks again.
            _ if !is_moderator => return net.tell_any_rank(&from),
            ModerationRequest::Inbox => return self.ask(net.now, from, super::Question::Inbox(serial)),
            ModerationRequest::LastPages(signer) => {
                return self.ask(net.now, from, super::Question::LastPages(serial, signer));
            }
            ModerationRequest::Locate(player) => {
                let here = state.session(player).map(|_| self.cell);
                ModerationAnswer::Located(here.or(state.lead_to(player).map(|it| it.cell)))
            }
        };
        net.answer(&from, self.cell, Answer::Moderation(serial, Box::new(answer)));
    }

    pub(super) fn answer_submission(&self, desk: &mut Desk, to: Contact, serial: Tag, result: Result<(), Declined>) {
        desk.env.net.answer(&to, self.cell, Answer::Moderation(serial, Box::new(ModerationAnswer::Done(result))));
    }

    pub(super) fn show_inbox(&self, desk: &mut Desk, to: Contact, serial: Tag) {
        let inbox = ModerationAnswer::Inbox(desk.state.inbox.contents.clone());
        desk.env.net.answer(&to, self.cell, Answer::Moderation(serial, Box::new(inbox)));
    }

    pub(super) fn show_last_pages(&self, desk: &mut Desk, to: Contact, serial: Tag, signer: PeerId) {
        let net = &mut desk.env.net;
        if desk.state.is_moderator(&net.world, signer) {
            // The asker has an order that has yet to come here, and asks again.
            return net.tell_any_rank(&to);
        }
        let pages = ModerationAnswer::LastPages(desk.state.additions.rulings.pages_by(signer));
        net.answer(&to, self.cell, Answer::Moderation(serial, Box::new(pages)));
    }

    /// A ruling that is committed spreads even if its signer has gone.
    pub(super) fn spread_held_rulings(&mut self, desk: &mut Desk) {
        let held = &desk.state.additions.rulings;
        if held.last_number() > self.last_ruling {
            desk.env.net.signals.push_back(Signal::Held(held.since(self.last_ruling).cloned().collect()));
            self.last_ruling = held.last_number();
        }
    }

    pub(super) fn on_newcomer(&mut self, desk: &mut Desk, player: Contact, name: &str) {
        let net = &mut desk.env.net;
        let is_newcomer = net.lineages.of(player.id).is_some_and(|it| it.is_screened() && !net.lineages.is_out(it));
        let (name, date) = (name.chars().take(MAX_LABEL).collect(), net.lineages.bans.date);
        match desk.state.inbox.lists(net.player_at(player.id)) {
            _ if !is_newcomer || net.inbox_cell() != Some(self.cell) => {}
            Some(is_listed) => net.answer(&player, self.cell, Answer::Listed(is_listed)),
            None => self.submit(net.now, Command::ListNewcomer { player: net.as_logged(player), name, date }),
        }
    }
}
