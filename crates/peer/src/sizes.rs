//! How big a group is, and where its members come from. `journal/group-size.md` has the measurements.

/// How many voters a whole group has.
pub const GROUP_SIZE: usize = 9;
/// Suspicion alone never shrinks a group below this: a wrong guess must not leave a cell on one or two disks.
pub const SHED_FLOOR: usize = 5;
/// Members are drawn from this many peers closest to the cell's key, the least loaded first.
pub const NEIGHBOURHOOD: usize = 16;
