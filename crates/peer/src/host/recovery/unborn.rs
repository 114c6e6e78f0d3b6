//! Replicas of cells that this peer knows to be unborn.
//!
//! Among friends anybody who is admitted can give a peer a replica of any cell. One of a cell whose birth is missing from a working
//! ancestor is false, or has only overtaken that ancestor's next entry. So all such get a fixed amount of memory in one run of
//! this peer. Beyond it a true one is taken when it is sent again, since the ancestor has caught up by then.

use group::{Era, Standing};
use wire::CellId;

use crate::cell::tree;
use crate::env::Env;
use crate::host::Host;
use crate::host::storage::snapshots::weight_in_memory;

const MAX_WEIGHT: usize = 32 << 20;

impl Host {
    /// Whether the snapshot in this message, if it has one, may be taken. It is charged for if the cell is unborn.
    pub(in crate::host) fn admits_if_unborn(&mut self, env: &Env, cell: CellId, message: &group::Message) -> bool {
        if message.snapshot().is_none() || !self.is_known_to_be_unborn(env, cell) {
            return true;
        }
        let weight = self.weight_of_the_unborn + weight_in_memory(message);
        if weight <= MAX_WEIGHT {
            self.weight_of_the_unborn = weight;
        }
        weight <= MAX_WEIGHT
    }

    fn is_known_to_be_unborn(&self, env: &Env, cell: CellId) -> bool {
        tree::births(cell).any(|(parent, child)| {
            // One that has given up an end may lack the birth of a cell that lives on.
            let Some(parent) = self.replicas.get(&parent).filter(|it| it.group.era() == Era::default()) else {
                return false;
            };
            parent.group.coordinator().is_some_and(|it| env.net.standing(it.id) == Standing::Up)
                && parent.read(env, |state| state.children.contains_key(&child)) == Some(false)
        })
    }
}
