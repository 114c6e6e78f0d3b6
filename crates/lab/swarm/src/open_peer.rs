//! Worlds whose faults have taken their last open peer.
//!
//! Voters behind symmetric routers then run and reach nobody. That is no excuse: one open peer is started again, and
//! the whole recovery is demanded from then. For a mere player one is started only once all the others have played without.

use sim::Sim;
use stage::PeerNo;
use stage::scenario::Nat;

use crate::waiver::cells;

/// Starts one, if the judge finds a majority that cannot meet without.
pub(crate) fn start_if_lacking(sim: &mut Sim) -> Option<PeerNo> {
    sim.cells_that_lack_an_open_peer().first()?;
    start(sim)
}

/// Whether a player is behind a symmetric router, no open peer has a process, though one could be started, and the player's cell or
/// home has other voters.
pub(crate) fn is_needed_by(sim: &Sim, peer: PeerNo) -> bool {
    let nat = |peer| sim.population().traits(peer).nat;
    let home = peer::genesis::home_of(sim.population().world(), sim.population().identity(peer).id());
    nat(peer) == Nat::Symmetric
        && sim.peers().all(|other| nat(other) != Nat::Open || sim.peer(other).is_none())
        && sim.peers().any(|other| nat(other) == Nat::Open && !sim.population().is_turned_away(other))
        && sim.cell_of(peer).is_none_or(|cell| [cell, home].iter().any(|&it| sim.voters(it) != [peer]))
}

/// It is no voter if that can be helped, so that it mends nothing else.
pub(crate) fn start(sim: &mut Sim) -> Option<PeerNo> {
    let is_open = |peer: &PeerNo| sim.population().traits(*peer).nat == Nat::Open;
    let members = sim.peers().filter(is_open).filter(|peer| !sim.population().is_turned_away(*peer));
    let peer = members.min_by_key(|peer| cells(sim).filter(|cell| sim.voters(*cell).contains(peer)).count())?;
    sim.restart(peer);
    Some(peer)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stage::Order;
    use stage::scenario::{Direction, DiskFate};
    use wire::CellId;

    use super::*;
    use crate::blows::Blows;
    use crate::trial::recover;

    /// One cell, most of whose voters are behind such routers. Every open peer has crashed but for those `spared`.
    fn world(nat: &str, spared: usize) -> (Sim, Blows) {
        let mut sim = Sim::story(&format!(
            "peers = {{ online = 16, nat = [[0.2, 'open'], [0.8, '{nat}']] }}\nworld.cells_per_peer = 0.05"
        ));
        let (mut blows, population) = (Blows::default(), sim.population().clone());
        sim.run_for(Duration::from_secs(20));
        for peer in sim.peers().filter(|peer| population.traits(*peer).nat == Nat::Open).skip(spared) {
            blows.deal(&mut sim, Order::Crash { peer, disk: DiskFate::Kept });
        }
        sim.run_for(Duration::from_secs(2));
        (sim, blows)
    }

    #[test]
    fn the_judge_counts_a_majority_that_routers_keep_apart_as_frozen_and_says_why() {
        let report = world("symmetric", 0).0.conclude();
        let frozen = ["cells_at_end", "for_want_of_an_open_peer"].map(|name| report.figure(&format!("frozen.{name}")));
        assert_eq!((frozen, report.violations()), ([Some(1.0); 2], &[][..]));
    }

    #[test]
    fn such_a_world_gets_one_open_peer_and_no_excuse() {
        let (mut sim, blows) = world("symmetric", 0);
        let (waiver, recovered) = recover(&mut sim, &blows);
        assert_eq!((waiver.open_peer.is_some(), waiver.cells.len(), recovered), (true, 0, Ok(())));

        let (mut sim, blows) = world("symmetric", 0);
        // As if by a bug of their own, the voters hear from nobody again.
        sim.voters(CellId(0)).into_iter().for_each(|voter| _ = sim.partition(&[voter], Direction::Both));
        assert!(recover(&mut sim, &blows).1.is_err());
    }

    #[test]
    fn only_a_symmetric_peer_needs_one_and_only_while_none_runs() {
        let has_hermit = |(sim, _): (Sim, _)| sim.peers().any(|peer| is_needed_by(&sim, peer));
        assert_eq!(
            [world("symmetric", 0), world("symmetric", 1), world("cone", 0)].map(has_hermit),
            [true, false, false]
        );
    }

    #[test]
    fn none_is_started_while_one_runs_or_the_voters_could_talk_without() {
        assert_eq!(start_if_lacking(&mut world("symmetric", 1).0), None);
        assert_eq!(start_if_lacking(&mut world("cone", 0).0), None);
    }
}
