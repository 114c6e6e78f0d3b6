//! What replicas keep on disk: loading it, checking it, and staying within the owner's limits.

pub(super) mod copies;
pub(super) mod limits;
mod load;
pub(super) mod new_chunks;
pub(super) mod snapshots;
