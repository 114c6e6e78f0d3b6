//! Authentication codes, by which a voter's word reaches a player through the coordinator.
//!
//! Any two peers share a key without a handshake. A code is an eighth the size of a signature, and takes a hash to make or check.

use serde::Serialize;
use wire::{CellId, Map, PairKey, PeerId, encode};

use super::Net;
use crate::message::{Code, Listener};

/// Several times the players of the cells in which one peer votes. A key takes as long to derive as a signature to check.
const MAX_KEYS: usize = 256;

#[derive(Default)]
pub(crate) struct PairKeys(Map<PeerId, Option<PairKey>>);

impl Net {
    /// By which `listener` can tell that this peer has said that of `cell`.
    pub fn code_for(&mut self, listener: Listener, cell: CellId, said: &impl Serialize) -> Option<Code> {
        self.code(listener.lent_key.unwrap_or(listener.player), self.me.id, cell, said)
    }

    /// A peer that has been heard.
    pub fn listener_at(&self, peer: PeerId) -> Listener {
        Listener { player: self.player_at(peer), lent_key: self.links.visitor(peer).map(|it| it.lent_key) }
    }

    pub fn is_code_of(&mut self, voter: PeerId, cell: CellId, said: &impl Serialize, code: Code) -> bool {
        self.code(voter, voter, cell, said) == Some(code)
    }

    /// What these voters' codes for this peer come to, if each has said that.
    pub fn joint_code(&mut self, voters: &[PeerId], cell: CellId, said: &impl Serialize) -> Option<Code> {
        voters.iter().map(|&voter| self.code(voter, voter, cell, said)).reduce(|one, other| Some(one?.join(other?)))?
    }

    fn code(&mut self, other: PeerId, speaker: PeerId, cell: CellId, said: &impl Serialize) -> Option<Code> {
        let keys = &mut self.pair_keys.0;
        if keys.len() >= MAX_KEYS && !keys.contains_key(&other) {
            keys.clear();
        }
        let key = keys.entry(other).or_insert_with(|| self.identity.pair_key("driftmoor voter's word", other));
        Some(Code(key.as_ref()?.code(&encode(&(&self.world, speaker, cell, said)))))
    }
}
