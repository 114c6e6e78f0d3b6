//! What the log makes of players' actions, whether or not it is known to be committed. A player tells its clients `saved`
//! only once a second voter has said so (`player/actions/confirming.rs`).

use std::collections::VecDeque;

use protocol::Outcome;
use wire::{Epoch, Index, PlayerId};

use super::Replica;
use crate::cell::{Fact, Recall, RequestKey, State, StateAhead};
use crate::env::Env;

/// A traveller takes its session record along, so the last few are kept here.
const MAX_RECENT: usize = 64;

pub(super) type Decision = (PlayerId, RequestKey, Outcome);

#[derive(Default)]
pub(super) struct Decisions {
    ahead: StateAhead,
    /// How far `ahead` has got.
    end: (Epoch, Index),
    recent: VecDeque<Decision>,
}

impl Replica {
    /// Applies the rest of the log. Returns what is newly decided in the entries that are not known to be committed.
    pub(super) fn decide_ahead(&mut self, env: &Env) -> Vec<Decision> {
        let (group, end, mut news) = (&self.group, self.group.end(), Vec::new());
        self.decisions.take_if(|it| it.end.0 != end.0 || it.end.1 > end.1);
        let decisions = self.decisions.get_or_insert_default();
        for (index, _) in group.entries_after(std::mem::replace(&mut decisions.end, end).1) {
            let Some((_, facts)) = decisions.ahead.at((env.game, &env.net.world, env.planted), group, index) else {
                break;
            };
            for fact in facts {
                if let Fact::Acted { player: Some(player), key, outcome: Some(outcome), .. } = fact {
                    decisions.recent.truncate(MAX_RECENT - 1);
                    decisions.recent.push_front((player.id, key, outcome));
                    news.extend((index > group.applied()).then_some((player.id, key, outcome)));
                }
            }
        }
        news
    }

    /// `None` if the cell no longer has the player's session record.
    pub(super) fn has_decided(&mut self, env: &Env, decision: Decision) -> Option<bool> {
        if self.state().and_then(|state| is_recorded(state, decision)) == Some(true) {
            return Some(true);
        }
        self.decide_ahead(env);
        let Decisions { ahead, end, recent } = self.decisions.as_deref_mut()?;
        let (state, _) = ahead.at((env.game, &env.net.world, env.planted), &self.group, end.1)?;
        recent.contains(&decision).then_some(true).or_else(|| is_recorded(state, decision))
    }
}

fn is_recorded(state: &State, (player, key, outcome): Decision) -> Option<bool> {
    let departed = || state.border.outbound.values().rfind(|(_, it)| it.player == player).map(|(_, it)| &it.session);
    let session = state.session(player).map(|(_, it)| it).or_else(departed)?;
    Some(session.recall(key) == Recall::Known(outcome))
}
