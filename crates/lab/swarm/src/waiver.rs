//! What cannot be asked to recover: cells that have lost too many voters for good, and the players who depend on them.
//!
//! All of it is read from the peers' disks, so a player is not excused by its own failure to find the way.

use api::{Reply, Request, Role, Status};
use peer::{genesis, stored};
use sim::Sim;
use stage::PeerNo;
use wire::{CellId, MemberId};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Waiver {
    /// Those that are promised to stay frozen.
    pub cells: Vec<CellId>,
    /// Those whose every way to their avatar leads through such a cell, or ends in one.
    pub players: Vec<PeerNo>,
}

impl Waiver {
    pub(crate) fn of(sim: &mut Sim, players: &[PeerNo]) -> Self {
        let mut lost: Vec<_> = cells(sim).collect();
        lost.retain(|cell| is_beyond_help(sim, *cell));
        let players = if lost.is_empty() { Vec::new() } else { dependants(sim, &lost, players) };
        Self { cells: lost, players }
    }
}

/// A peer has two ways to its avatar: from the cell that it remembers, and from the avatar's home. Each cell on the way
/// either has the avatar or says where it went.
fn dependants(sim: &Sim, lost: &[CellId], players: &[PeerNo]) -> Vec<PeerNo> {
    let world = sim.population().world();
    let leads_of = |cell| {
        let replicas = serving(sim, cell)
            .into_iter()
            .filter_map(|voter| stored::leads(&rules::Driftmoor, world, &sim.shelf(voter, cell)));
        replicas.max_by_key(|(committed, _)| *committed).map(|(_, leads)| leads)
    };
    let leads: Vec<_> = (0..world.cells).map(CellId).map(leads_of).collect();
    let is_dependant = |peer: &PeerNo| {
        let player = sim.id(*peer);
        let lead = |cell: CellId| leads[cell.0 as usize].as_ref()?(player);
        let way = |from| std::iter::successors(from, |cell| lead(*cell)).take(leads.len() + 1);
        let is_barred = |from| way(from).any(|cell| is_out_of_reach(sim, lost, cell));
        let arrives = |from| !is_barred(from) && way(from).any(|cell| lead(cell) == Some(cell));
        is_barred(Some(genesis::home_of(world, player))) && !arrives(sim.last_played_in(*peer))
    };
    players.iter().copied().filter(is_dependant).collect()
}

/// Lost, or unborn beneath a cell that is.
fn is_out_of_reach(sim: &Sim, lost: &[CellId], cell: CellId) -> bool {
    let parent_to_be = genesis::parent(cell).filter(|_| sim.voters(cell).is_empty());
    lost.contains(&cell) || parent_to_be.is_some_and(|parent| is_out_of_reach(sim, lost, parent))
}

/// Those that have been born.
pub(crate) fn cells(sim: &Sim) -> impl Iterator<Item = CellId> {
    (0..sim.population().world().cells).map(CellId).filter(|cell| !sim.voters(*cell).is_empty())
}

/// Those of a cell's voters that are running with the replica that they were elected with.
pub(crate) fn serving(sim: &Sim, cell: CellId) -> Vec<PeerNo> {
    let votes = |(member, group): (MemberId, stored::Group)| group.voters.iter().any(|(voter, _)| *voter == member);
    let holds = |voter: &PeerNo| {
        let replica = sim.shelf(*voter, cell).iter().find_map(|(key, value)| stored::group(*key, value));
        // A backup may be of an earlier seat.
        replica.filter(|(member, _)| sim.seat(cell, *voter) == Some(*member)).is_some_and(votes)
    };
    sim.voters(cell).into_iter().filter(|voter| sim.is_running(*voter)).filter(holds).collect()
}

/// Whether so many of its voters are gone for good that the rest are no majority, or a bare one that a reboot has left
/// unconfirmed. Or whether it has too few voters to confirm a disk that went back in time, which then waits for its owner.
fn is_beyond_help(sim: &mut Sim, cell: CellId) -> bool {
    let (majority, serving) = (sim.voters(cell).len() / 2 + 1, serving(sim, cell));
    // Two of two need nobody else, unless they had agreed on a third who has gone: then they may be two of three.
    let lacks_third = |voter: &PeerNo| {
        let third = stored::promotion(&sim.shelf(*voter, cell)).map(|third| sim.number(third));
        third.is_some_and(|third| !sim.is_running(third) || sim.shelf(third, cell).is_empty())
    };
    let bare = serving.len() == majority && (majority < sim.voters(cell).len() || serving.iter().all(lacks_third));
    serving.len() < majority
        || bare && serving.iter().any(|voter| unconfirmed(sim, *voter, cell).is_some())
        || serving.iter().any(|voter| awaits_owner(sim, *voter, cell))
}

/// Whether this very disk went back in time, says so, and has nobody to catch up from: it is the only voter, or one of a
/// pair whose other may lack what the two of them committed with a third.
fn awaits_owner(sim: &mut Sim, voter: PeerNo, cell: CellId) -> bool {
    let voters = sim.voters(cell);
    let has_no_witness = match voters.len() {
        1 => true,
        2 => voters.iter().all(|it| !stored::is_settled_pair(&sim.shelf(*it, cell))),
        _ => false,
    };
    has_no_witness && sim.was_set_back(voter) && unconfirmed(sim, voter, cell).is_some_and(|it| it.restored.is_some())
}

/// The peer's status, if its replica of the cell is unconfirmed.
fn unconfirmed(sim: &mut Sim, peer: PeerNo, cell: CellId) -> Option<Box<Status>> {
    sim.listen_to(peer);
    let Reply::Status { status, .. } = sim.ask(peer, |tag| Request::Status { tag }) else { return None };
    status.hosted.iter().any(|hosted| hosted.cell == cell && hosted.role == Role::Unconfirmed).then_some(status)
}
