//! Authentication codes, by which a voter's word reaches a player through the coordinator.
//!
//! Any two peers share a key without a handshake. A code is an eighth the size of a signature, and takes a hash to make or check.

use serde::Serialize;
use wire::{CellId, Map, PairKey, PeerId, encode};

use super::Net;
use crate::cell::Login;
use crate::message::Code;

/// Several times the players of the cells in which one peer votes. A key takes as long to derive as a signature to check.
const MAX_KEYS: usize = 256;

#[derive(Default)]
pub(crate) struct PairKeys(Map<PeerId, Option<PairKey>>);

impl Net {
    /// By which `player` can tell that this peer has said that of `cell`. A visitor's door has only the key of its `login`.
    pub fn code_for(
        &mut self,
        player: PeerId,
        login: Option<Login>,
        cell: CellId,
        said: &impl Serialize,
    ) -> Option<Code> {
        let key = login.map_or_else(|| self.links.lent_key(player), |login| login.lent);
        self.code(key.unwrap_or(player), self.me.id, cell, said)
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
