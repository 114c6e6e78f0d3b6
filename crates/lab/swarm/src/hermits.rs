//! Peers behind symmetric routers that were down while every open peer was replaced.
//!
//! Such a peer can talk only to an open one that it calls first, and it can have heard of none that runs. No code could bring it
//! back without a meeting place: see `journal/bug-235-no-open-peer-left-to-call.md`.

use std::collections::BTreeMap;

use sim::Sim;
use stage::scenario::Nat;
use stage::{Arrival, Order, PeerNo};
use wire::Time;

use crate::blows::UNNOTICED;

#[derive(Default)]
pub(crate) struct Hermits {
    /// Of those who were not there from the beginning.
    arrived: BTreeMap<PeerNo, Time>,
    crashed: BTreeMap<PeerNo, Time>,
    hermits: Vec<PeerNo>,
}

impl Hermits {
    /// Takes an order that is about to be carried out.
    pub fn note(&mut self, sim: &Sim, order: &Order) {
        let nat = |peer| sim.population().traits(peer).nat;
        match *order {
            Order::Crash { peer, .. } if sim.peer(peer).is_some() => _ = self.crashed.insert(peer, sim.now()),
            Order::Terminate(peer) | Order::Vanish(peer) => _ = self.crashed.remove(&peer),
            Order::Start { peer, arrival: Arrival::New, .. } => _ = self.arrived.insert(peer, sim.now()),
            Order::Start { peer, .. } if nat(peer) == Nat::Open => {
                self.hermits = self.hermits.iter().copied().filter(|it| self.has_missed(*it, peer)).collect();
            }
            Order::Start { peer, .. } if nat(peer) == Nat::Symmetric => {
                let open = Vec::from_iter(sim.peers().filter(|it| nat(*it) == Nat::Open && sim.peer(*it).is_some()));
                let knows_none = !open.is_empty() && open.iter().all(|it| self.has_missed(peer, *it));
                self.hermits.extend(knows_none.then_some(peer));
            }
            _ => {}
        }
    }

    pub fn includes(&self, sim: &Sim, peer: PeerNo) -> bool {
        self.hermits.contains(&peer) && sim.peer(peer).is_some_and(|it| it.outlook().is_alone)
    }

    fn has_missed(&self, peer: PeerNo, newcomer: PeerNo) -> bool {
        let times = self.crashed.get(&peer).zip(self.arrived.get(&newcomer));
        times.is_some_and(|(crashed, arrived)| *crashed <= *arrived + UNNOTICED)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stage::scenario::DiskFate;

    use super::*;
    use crate::blows::Blows;

    /// An open newcomer comes so many seconds before a symmetric peer crashes, and so many older open peers stay.
    fn is_hermit(seconds: u64, stayers: usize) -> bool {
        let mut sim = Sim::story("peers.nat = [[0.7, 'open'], [0.3, 'symmetric']]\nworld.cells_per_peer = 0.1");
        let (mut blows, population) = (Blows::default(), sim.population().clone());
        let is_open = |peer: &PeerNo| population.traits(*peer).nat == Nat::Open;
        let (open, hidden): (Vec<_>, Vec<_>) = sim.peers().partition(is_open);
        let newcomer = std::iter::repeat_with(|| sim.join(open[0])).find(is_open).expect("most are");
        blows.note(&sim, &Order::Start { peer: newcomer, arrival: Arrival::New, inviter: open[0] });
        sim.run_for(Duration::from_secs(seconds));
        for &peer in hidden[..1].iter().chain(&open[stayers..]) {
            blows.deal(&mut sim, Order::Crash { peer, disk: DiskFate::Kept });
        }
        blows.deal(&mut sim, Order::Start { peer: hidden[0], arrival: Arrival::Restarted, inviter: newcomer });
        blows.hermits.includes(&sim, hidden[0])
    }

    #[test]
    fn a_peer_is_one_only_if_it_can_have_heard_of_no_open_peer_that_runs() {
        assert_eq!([is_hermit(1, 0), is_hermit(2, 0), is_hermit(1, 1)], [true, false, false]);
    }
}
