//! How big a group is and where its members come from, which `journal/group-size.md` measures, and how big a crowd is.

/// How many voters a whole group has.
pub const GROUP_SIZE: usize = 9;
/// Suspicion alone never shrinks a group below this while there are recruits: a wrong guess must not leave a cell on one or two disks.
pub const SHED_FLOOR: usize = 5;
/// A group that is down to this many voters gets recruits who have no room for others. It takes seven losses in a row
/// to freeze a cell, so what counts is how long the later ones last: `journal/durability.md`.
pub(crate) const ENDANGERED: usize = GROUP_SIZE - 2;
/// Members are drawn from this many peers closest to the cell's key, the least loaded first.
pub const NEIGHBOURHOOD: usize = 16;
/// A peer that knows fewer others than this is among friends: thirty of them, and their spare machines. It learns their
/// names, and keeps a copy of the whole world.
pub const SMALL_WORLD: usize = 40;

// What changes as the players in one cell grow in number.

/// The coordinator is chosen for its strength and place, from the players' own ranks if need be.
pub(crate) const CROWD: usize = 24;
/// The first relay may soon be needed. So batches are signed, to have some to hand, and watchers report their uplinks.
pub(crate) const NEEDS_RELAYS_SOON: usize = 32;
/// The players wait to be called by a new coordinator, since their asking after it would swamp the members.
pub(crate) const PATIENT_CROWD: usize = 40;
/// The followers get ready to take over. Fewer can be greeted, and shown the cell afresh, in a fraction of a second.
pub(crate) const NEEDS_AN_HEIR: usize = 48;
/// The players behind relays hold back their probes, which would bury a coordinator that is only slow: each brings
/// scouts, and a scout is a stranger who has to dial it.
pub(crate) const BURYING_CROWD: usize = 100;
/// The group keeps several strong voters, since a weak coordinator would be buried before it could recruit a better one.
pub const THRONG: usize = 200;
