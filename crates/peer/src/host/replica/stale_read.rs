//! Showing the last committed state without asking the group.

use group::Role;
use protocol::{Scene, Staleness};
use wire::Contact;

use super::{Awake, Replica};
use crate::env::Env;
use crate::message::Answer;

impl Replica {
    /// Shows a player the last committed state, whether or not the group has a majority.
    /// With a tag, the player asks as a stranger.
    pub fn stale_read(&mut self, env: &mut Env, player: Contact, afar: Option<protocol::Tag>) {
        if self.group.role() == Role::Unconfirmed {
            return;
        }
        let (hint, cell) = (env.net.hint_of(&self.group), self.cell);
        let Some(Awake { state, .. }) = self.rouse(env, self.group.applied()) else { return };
        let scene = |(view, private), last_action| Scene {
            cell,
            epoch: hint.epoch,
            version: state.version,
            tick: state.game.tick(),
            stale: Some(if hint.is_stranded() { Staleness::NoMajority } else { Staleness::OutOfTouch }),
            coordinator: hint.coordinator.map(|coordinator| coordinator.id),
            voters: hint.voters.iter().map(|voter| voter.id).collect(),
            view,
            private,
            attachment: Default::default(),
            last_action,
        };
        let game = state.game.cell();
        let answer = match afar {
            Some(tag) => game
                .glimpse(player.id)
                .map(|seen| Answer::Afar(tag, state.proposals, scene(seen, Default::default()).into())),
            None => state.session(player.id).map(|(_, session)| Answer::StaleRead {
                crossings: session.crossings,
                scene: scene((game.view(), game.private(player.id)), session.last_action()).into(),
            }),
        };
        answer.into_iter().for_each(|answer| env.net.answer(&player, cell, answer));
    }
}
