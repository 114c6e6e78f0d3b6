//! Showing the last committed state without asking the group.

use std::time::Duration;

use group::Role;
use protocol::{Scene, Staleness};
use wire::{Contact, PlayerId};

use super::{Awake, Replica};
use crate::cell::{Command, FencingToken, Proposal, Whereabouts, tree};
use crate::env::Env;
use crate::message::Answer;

/// A newcomer whose view is late asks every voter for a stale one, and in a crowd those would make all views later still. So while
/// a crowd's log has moved within this long, a member gives only one in this long.
const CROWDED_GAP: Duration = Duration::from_secs(2);

impl Replica {
    /// Shows a player the last committed state, whether or not the group has a majority.
    /// With a tag, the player asks as a stranger.
    pub fn stale_read(&mut self, env: &mut Env, asker: Contact, afar: Option<protocol::Tag>) {
        self.contain(env, |replica, env| replica.show_committed(env, asker, afar));
    }

    fn show_committed(&mut self, env: &mut Env, asker: Contact, afar: Option<protocol::Tag>) {
        if self.group.role() == Role::Unconfirmed {
            return;
        }
        let (hint, cell) = (env.net.hint_of(&self.group), self.cell);
        let is_crowded = self.is_crowded(&env.net);
        let Some(Awake { state, active, stale_read_at, .. }) = self.rouse(env, self.group.applied()) else { return };
        if afar.is_none() && is_crowded && env.net.now - *active < CROWDED_GAP && asker.id != env.net.me.id {
            if env.net.now < *stale_read_at {
                return;
            }
            *stale_read_at = env.net.now + CROWDED_GAP;
        }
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
        let (game, player) = (state.game.cell(), env.net.player_at(asker.id));
        let answer = match afar {
            Some(tag) => game.glimpse(player).map(|seen| {
                let hashes = state.hashes_beyond(player, &seen.1);
                Answer::Afar(tag, state.proposals, scene(seen, Default::default()).into(), hashes)
            }),
            None => state.session(player).map(|(_, session)| Answer::StaleRead {
                crossings: session.crossings,
                scene: scene((game.view(), game.private(player)), session.last_action()).into(),
                login: session.login,
            }),
        };
        answer.into_iter().for_each(|answer| env.net.answer(&asker, cell, answer));
    }

    /// A home without a coordinator still says where it last knew the avatar to be. The player follows only a later lead
    /// than its own. Any cell also says where the avatar may have gone from it, since it may have frozen before it told the home.
    pub fn give_stale_lead(&mut self, env: &mut Env, asker: Contact) {
        let Some(Awake { state, .. }) = self.rouse(env, self.group.applied()) else { return };
        let player = env.net.player_at(asker.id);
        let (lead, token) = (state.lead_to(player), state.session(player).map(|(token, _)| token));
        let hint = |env: &Env, cell| env.routes.hint(cell).cloned().unwrap_or_default();
        if let Some(lead) = lead.filter(|_| tree::home_of(&env.net.world, player) == self.cell) {
            env.net.answer(&asker, self.cell, Answer::Elsewhere(Some((lead, hint(env, lead.cell)))));
        }
        if let Some(to) = token.map_or(lead, |token| self.logged_departure(env, player, token)) {
            env.net.answer(&asker, self.cell, Answer::MayHaveGone(to.cell, hint(env, to.cell)));
        }
    }

    /// A traveller may land before any follower of its source knows that the departure is committed.
    fn logged_departure(&self, env: &Env, player: PlayerId, token: FencingToken) -> Option<Whereabouts> {
        let entries = self.group.entries_after(self.group.applied());
        let mut commands = entries.flat_map(|(_, it)| Proposal::of(env.game, it)).flatten().flat_map(|it| it.commands);
        commands.find(|command| matches!(command, Command::Depart { token: it, .. } | Command::UnorderedDepart { token: it, .. } if *it == token))?;
        self.state_at(env, self.group.last_index())?.lead_to(player)
    }
}
