//! What rules 17 kept in order to find an avatar after a rollback. Nothing reads it any more, but it is part of the state that
//! stored logs come to.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use wire::{CellId, Contact, PlayerId};

use crate::cell::{Login, Setting, Start, State, Whereabouts};

/// Everybody, in a world of friends. Each takes 35 bytes.
const MAX_LEAVERS: usize = 64;
/// More cells than an evening's sailing visits.
const MAX_STAYS: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Traces {
    /// The trails that are finished with, the latest last. They lead on if the home goes back in time.
    leavers: VecDeque<(PlayerId, CellId)>,
    /// At its home, the cells that an avatar was in before, the latest last. One that goes back in time has it again.
    stays: BTreeMap<PlayerId, Vec<CellId>>,
}

/// How a search ends. It counts only if the home still has the avatar `at` the same place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Finding {
    pub player: Contact,
    pub login: Login,
    pub at: Whereabouts,
    /// Where the avatar is, or else where a new one begins.
    pub now: Whereabouts,
    pub anew: Option<Start>,
}

impl Traces {
    pub(in crate::cell) fn note_leaver(&mut self, player: PlayerId, to: CellId) {
        self.leavers.retain(|&(other, _)| other != player);
        self.leavers.drain(..(self.leavers.len() + 1).saturating_sub(MAX_LEAVERS));
        self.leavers.push_back((player, to));
    }

    pub(in crate::cell) fn note_stay(&mut self, player: PlayerId, cell: CellId) {
        let stays = self.stays.entry(player).or_default();
        stays.retain(|&other| other != cell);
        stays.drain(..(stays.len() + 1).saturating_sub(MAX_STAYS));
        stays.push(cell);
    }
}

impl State {
    pub(in crate::cell) fn end_search(
        &mut self,
        setting: &mut Setting,
        Finding { player, login, at, now, anew }: Finding,
    ) {
        if self.homed.get(&player.id) != Some(&at) || !setting.world.contains(now.cell) {
            return;
        }
        self.border.traces.note_stay(player.id, at.cell);
        self.homed.insert(player.id, now);
        if let Some(start) = anew.filter(|_| self.session(player.id).is_none()) {
            self.make_avatar(setting, player, login, Start { cell: now.cell, ..start }, now.crossings);
        }
    }
}
