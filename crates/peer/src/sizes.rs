//! How big a group is, and where its members come from. `journal/group-size.md` has the measurements.

/// How many voters a whole group has.
pub const GROUP_SIZE: usize = 9;
/// Suspicion alone never shrinks a group below this: a wrong guess must not leave a cell on one or two disks.
pub const SHED_FLOOR: usize = 5;
/// A group that is down to this many voters gets recruits who have no room for others. It takes seven losses in a row
/// to freeze a cell, so what counts is how long the later ones last: `journal/durability.md`.
pub(crate) const ENDANGERED: usize = GROUP_SIZE - 2;
/// Members are drawn from this many peers closest to the cell's key, the least loaded first.
pub const NEIGHBOURHOOD: usize = 16;
