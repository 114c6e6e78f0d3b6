//! What a peer says of itself and its world, in words. The commands, the launcher and `/health` all show the same ones.

pub mod overview;
pub mod silence;
pub mod status;
pub mod successors;
pub mod updates;
pub mod waiting;
