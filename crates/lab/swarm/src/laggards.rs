//! Peers that are too old for an order. A world must do without them if it can, and they must lose nothing if they update.

use peer::genesis::GROUP_SIZE;
use sim::Sim;
use stage::scenario::{DiskFate, Kind};
use stage::{Order, PeerNo};

pub(crate) fn is_too_old(sim: &Sim, peer: PeerNo) -> bool {
    sim.peer(peer).map(peer::Peer::in_force).is_some_and(|it| it.own_rules < it.rules)
}

/// They update at last, but for every other run in which the rest can fill a group.
pub(crate) fn update_unless_spared(sim: &mut Sim) {
    let scenario = sim.population().scenario();
    if !scenario.events.iter().any(|event| event.kind == Kind::Order) {
        return;
    }
    let is_updated = |peer: &PeerNo| sim.peer(*peer).is_some_and(|it| it.in_force().own_rules > rules::id().version);
    let (updated, laggards): (Vec<_>, Vec<_>) = sim.peers().partition(is_updated);
    if scenario.seed % 2 == 1 && updated.iter().filter(|peer| sim.is_in_play(**peer)).count() >= GROUP_SIZE {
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
