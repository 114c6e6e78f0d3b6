//! Peers that are too old for an order. A world must do without them if it can, and they must lose nothing if they update.

use api::Role;
use peer::genesis::GROUP_SIZE;
use peer::stored;
use sim::Sim;
use stage::scenario::{DiskFate, Kind};
use stage::{Order, PeerNo};
use wire::CellId;

use crate::blows::Blows;
use crate::waiver::{cells, serving};

pub(crate) fn is_too_old(sim: &Sim, peer: PeerNo) -> bool {
    sim.peer(peer).map(peer::Peer::in_force).is_some_and(|it| it.own_rules < it.rules)
}

/// Whether this release can no longer read what a voter has committed.
fn has_switched(sim: &Sim, voter: PeerNo, cell: CellId) -> bool {
    stored::audit(&rules::Driftmoor, sim.population().world(), &sim.shelf(voter, cell)).is_none()
}

/// Whether a cell has switched, blows have taken the voters that it lacks, and the rest are no majority without those who are too old, or a
/// bare one that has to wait.
fn are_needed(sim: &Sim, blows: &Blows, cell: CellId) -> bool {
    let (voters, serving) = (sim.voters(cell), serving(sim, cell));
    let able = Vec::from_iter(serving.iter().filter(|voter| !is_too_old(sim, **voter)));
    let is_unconfirmed = |voter: &&PeerNo| {
        let mut hosted = sim.peer(**voter).into_iter().flat_map(|it| it.status().hosted);
        hosted.any(|it| it.cell == cell && it.role == Role::Unconfirmed)
    };
    let needed = voters.len() / 2 + 1 + usize::from(able.iter().any(is_unconfirmed));
    let losses = blows.losses(sim, cell, &serving);
    serving.len() < voters.len()
        && able.iter().any(|voter| has_switched(sim, **voter, cell))
        && voters.iter().all(|voter| serving.contains(voter) || losses.include(*voter))
        && (able.len() + 1..=serving.len()).contains(&needed)
}

/// They update at last, but for every other run in which the rest can fill a group, and no cell needs them.
pub(crate) fn update_unless_spared(sim: &mut Sim, blows: &Blows) {
    let scenario = sim.population().scenario();
    if !scenario.events.iter().any(|event| event.kind == Kind::Order) {
        return;
    }
    let is_updated = |peer: &PeerNo| sim.peer(*peer).is_some_and(|it| it.in_force().own_rules > rules::id().version);
    let (updated, laggards): (Vec<_>, Vec<_>) = sim.peers().partition(is_updated);
    let are_enough = updated.iter().filter(|peer| sim.is_in_play(**peer)).count() >= GROUP_SIZE;
    if scenario.seed % 2 == 1 && are_enough && !cells(sim).any(|cell| are_needed(sim, blows, cell)) {
        return;
    }
    for peer in laggards {
        sim.obey(Order::Install(peer));
        if sim.is_running(peer) {
            sim.crash(peer, DiskFate::Kept);
            sim.restart(peer);
        }
    }
}
