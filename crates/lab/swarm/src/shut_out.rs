//! Newcomers who have never had anybody to call.
//!
//! A router lets in only those whom its peer has called, and no member knows a newcomer's address. So the first packet must
//! reach an open peer. If there has been none since a newcomer came, no code could get it in without a meeting place.

use std::collections::{BTreeMap, BTreeSet};

use sim::Sim;
use stage::scenario::{Direction, Nat};
use stage::{Arrival, Cut, CutId, Order, PeerNo, Shape};

use crate::trial::is_inside;

#[derive(Default)]
pub(crate) struct ShutOut {
    newcomers: BTreeSet<PeerNo>,
    /// The cuts in force that let nothing through to their peers.
    cuts: BTreeMap<CutId, Cut>,
}

impl ShutOut {
    /// Takes an order that is about to be carried out.
    pub fn note(&mut self, sim: &Sim, order: &Order) {
        if let Order::Start { peer, arrival: Arrival::New, .. } = order {
            self.newcomers.insert(*peer);
        }
        self.glance(sim);
        match order {
            Order::Cut(cut) if cut.is_total() && cut.shape != Shape::Partition(Direction::Out) => {
                self.cuts.insert(cut.id, cut.clone());
            }
            Order::Mend(id) => _ = self.cuts.remove(id),
            _ => {}
        }
    }

    /// One moment's chance is enough, for the newcomers may all know each other.
    pub fn glance(&mut self, sim: &Sim) {
        if !self.newcomers.is_empty() && self.has_way_in(sim) {
            self.newcomers.clear();
        }
    }

    pub fn includes(&self, sim: &Sim, peer: PeerNo) -> bool {
        self.newcomers.contains(&peer) && !self.has_way_in(sim)
    }

    /// Any open peer with a process counts, even one that is paused, is leaving or was turned away.
    fn has_way_in(&self, sim: &Sim) -> bool {
        let is_cut_off =
            |peer| self.cuts.values().any(|cut| cut.has(peer) && !self.newcomers.iter().any(|it| cut.has(*it)));
        sim.peers().filter(|peer| sim.peer(*peer).is_some()).any(|peer| match self.newcomers.contains(&peer) {
            true => is_inside(sim, peer),
            false => sim.population().traits(peer).nat == Nat::Open && !is_cut_off(peer),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stage::scenario::DiskFate;

    use super::*;
    use crate::blows::Blows;
    use crate::trial::recover;

    /// The last open member is behind a cut of this kind when a newcomer comes, and then leaves for good. The newcomer's
    /// invite does not name it. Says whether the world recovers, which it can only if it is given the DHT.
    fn recovers(cut: Option<(Direction, f64)>, is_mended_first: bool, stays: bool) -> bool {
        let keys = "peers.online = 8\npeers.nat = [[0.3, 'open'], [0.7, 'cone']]\nworld.cells_per_peer = 0.125";
        let (mut sim, mut blows, id) = (Sim::story(keys), Blows::default(), CutId(1));
        let (open, hidden): (Vec<_>, Vec<_>) =
            sim.peers().partition(|peer| sim.population().traits(*peer).nat == Nat::Open);
        open[1..].iter().for_each(|peer| sim.leave(*peer));
        let invite = wire::Invite { contacts: vec![sim.contact(hidden[0])], ..sim.invite(hidden[0]) };
        if let Some((direction, links)) = cut {
            blows.deal(&mut sim, Order::Cut(Cut::new(id, Shape::Partition(direction), links, &open[..1])));
        }
        blows.note(&sim, &Order::Start { peer: PeerNo(8), arrival: Arrival::New, inviter: hidden[0] });
        sim.join_with(invite);
        sim.run_for(Duration::from_secs(5));
        let (mend, crash) = (Order::Mend(id), Order::Crash { peer: open[0], disk: DiskFate::Kept });
        let orders = [is_mended_first.then_some(mend.clone()), (!stays).then_some(crash), Some(mend)];
        orders.into_iter().flatten().for_each(|order| blows.deal(&mut sim, order));
        recover(&mut sim, &blows).1.is_ok()
    }

    #[test]
    fn a_newcomer_is_given_the_dht_if_no_open_peer_could_be_called_since_it_came() {
        assert!(recovers(Some((Direction::In, 1.0)), false, false));
    }

    #[test]
    fn but_not_if_one_could_be_for_a_moment_or_can_be_now() {
        assert!(!recovers(None, false, false));
        assert!(!recovers(Some((Direction::In, 0.9)), false, false));
        assert!(!recovers(Some((Direction::Out, 1.0)), false, false));
        assert!(!recovers(Some((Direction::In, 1.0)), true, false));
        assert!(!recovers(Some((Direction::In, 1.0)), false, true));
    }
}
