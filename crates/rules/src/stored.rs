//! A cell at rest, under each of the rules that have been released.
//!
//! Replicas compare these bytes, and so do the founders of a cell. So a cell is saved just as its own rules saved it.

use wire::{Bytes, Malformed, decode, encode};

use crate::Cell;
use crate::legacy::{FIRST, rules_17};

/// Begins a cell of later rules. One of rules 17 begins with the width of its world.
const LATER: u8 = 0;

pub(crate) fn save(cell: &Cell) -> Bytes {
    match cell.as_view().rules {
        FIRST => rules_17::save(cell),
        _ if cell.mail.counts.is_empty() => encode(&(LATER, cell)),
        _ => encode(&(LATER, cell, &cell.mail.counts)),
    }
}

pub(crate) fn load(bytes: &[u8]) -> Result<Cell, Malformed> {
    match bytes {
        [LATER, rest @ ..] => {
            let (mut cell, counts): (Cell, _) = wire::decode_head(rest)?;
            if !counts.is_empty() {
                cell.mail.counts = decode(counts)?;
            }
            Ok(cell)
        }
        _ => rules_17::load(bytes),
    }
}
