//! How big a group is and where its members come from, which `journal/group-size.md` measures, and how big a crowd is.

use std::time::Duration;

/// How many voters a whole group has.
pub const GROUP_SIZE: usize = 9;
/// The smallest group that can spare a voter.
pub(crate) const FEWEST_VOTERS: usize = 3;
/// Suspicion alone never shrinks a group below this while there are recruits: a wrong guess must not leave a cell on one or two disks.
pub const SHED_FLOOR: usize = 5;

/// Its elections do from four voters on. The guards on what a coordinator proposes or neglects need five.
pub(crate) fn withstands_a_liar(group: &group::Group) -> bool {
    group.is_wary() && group.config().voters().count() >= SHED_FLOOR
}

/// A group that is down to this many voters gets recruits who have no room for others. It takes seven losses in a row
/// to freeze a cell, so what counts is how long the later ones last: `journal/durability.md`.
pub(crate) const ENDANGERED: usize = GROUP_SIZE - 2;
/// A copy is as urgent as its group has few voters. One that a rush of travellers waits for counts as if there were none.
pub(crate) const AWAITED: usize = 0;
/// In the same place: the copy is a backup's, and goes after all others.
pub(crate) const FOR_A_BACKUP: usize = 100;
/// Members are drawn from this many peers closest to the cell's key, the least loaded first.
pub const NEIGHBOURHOOD: usize = 16;
/// A peer that knows fewer others than this is among friends: thirty of them, and their spare machines. It learns their
/// names, and keeps a copy of the whole world.
pub const SMALL_WORLD: usize = 40;
/// From this many online, the voters of a frozen cell are strangers who may never meet again, so they begin a thaw. It is so far
/// above [`SMALL_WORLD`] that no error in the estimate takes friends for strangers: `journal/thaws-by-default.md`.
pub const LARGE_WORLD: usize = 200;

/// From this many players a cell is a *crowd*, a little before its coordinator needs relays. The coordinator is chosen for its strength,
/// from the players' own ranks if need be. Batches are signed for relays. A standby keeps sessions open to the players, who wait
/// to be called by it. Fewer can all be greeted, and shown the cell afresh, in a fraction of a second.
pub(crate) const CROWD: usize = 32;
/// The group keeps several strong voters, since a weak coordinator would be overrun before it could recruit a better one.
pub const LARGE_CROWD: usize = 200;

/// A watched cell commits at least this often, which shows its watchers that it is alive and what tick it is.
pub(crate) const TICK_EVERY: Duration = Duration::from_secs(1);
/// Where that takes a whole group's packets and syncs for a few watchers, it is put off for as long as a failover that follows
/// can still end before their views are marked stale: `journal/peer-cost.md`.
pub(crate) const QUIET_TICK_EVERY: Duration = Duration::from_secs(2);

/// A stall that lasts this long is reported whatever its cause: longer than an election or a poll, and within the ten
/// seconds that are promised.
pub(crate) const OVERDUE: Duration = Duration::from_secs(8);
/// A member that has had no coordinator for this long looks whether the group has moved on without it.
pub(crate) const ORPHANED: Duration = Duration::from_secs(30);
