//! A host's two parts in a thaw: as a voter of the frozen cell, and as a holder of its best log.

pub(super) mod deposits;
mod policy;
pub(super) mod promises;
