//! Lies that still do harm, as `docs/SECURITY.md` says.

use group::Group;
use protocol::Outcome;
use wire::{ActionId, Bytes, Contact, Version};

use crate::Falsehood;
use crate::cell::{Command, Proposal, State};
use crate::env::{Altered, Env};
use crate::message::{Answer, CellRequest, Message, SessionReply};

pub(super) struct Unguarded;

impl Altered for Unguarded {
    fn hears(&mut self, env: &mut Env, player: Contact, message: &mut Message) -> bool {
        let Message::Request(cell, CellRequest::Act { key, .. }) = *message else { return true };
        let feigns = player.id != env.net.me.id && env.tells(cell, Falsehood::FeignSaved);
        if feigns {
            env.net.answer(&player, cell, Answer::Outcome(key, Outcome::Saved { cell, version: Version(1) }));
        }
        !feigns
    }

    fn proposes(&mut self, env: &mut Env, group: &Group, state: &State, proposal: &mut Proposal) {
        let cell = state.id();
        for command in &proposal.commands {
            if let Command::Login { player, login, asked, .. } = *command
                && env.tells(cell, Falsehood::InflateCrossings)
            {
                let reply = SessionReply {
                    login,
                    asked,
                    crossings: u64::MAX / 2,
                    position: group.position(),
                    version: state.version,
                    tick: state.game.tick(),
                    present: true,
                    private: Some(
                        state.session(player.id).map_or_else(Bytes::new, |_| state.game.cell().private(player.id)),
                    ),
                    last_action: ActionId(0),
                    hint: env.net.hint_of(group),
                };
                env.net.answer(&player, cell, Answer::SessionReply(Box::new(reply)));
            }
        }
    }
}
