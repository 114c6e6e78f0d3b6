//! No cell may give out the numbers of a later era. The judge knows no eras, so it lets any cell's numbers leap to those of one.

use peer::Key;
use sim::Sim;
use stage::{PeerNo, judging};
use wire::{Bytes, CellId};

use crate::waiver::cells;

/// Only a cell that an earlier release has rolled back numbers what it makes from here up.
const FIRST_OF_ERAS: u64 = 1 << 52;

/// The first replica that does, of those that `shelf` reads.
pub(crate) fn find(sim: &Sim, shelf: impl Fn(PeerNo, CellId) -> Vec<(Key, Bytes)>) -> Option<String> {
    let mut replicas = cells(sim).flat_map(|cell| sim.peers().map(move |peer| (cell, peer)));
    replicas.find_map(|(cell, peer)| {
        let next = judging::audit(sim.population().world(), &shelf(peer, cell))?.1.view.serial;
        (next >= FIRST_OF_ERAS).then(|| format!("{peer}'s replica of cell {cell} is at number {next}"))
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use api::Outcome;
    use group::Era;
    use group::records::Stored;
    use rules::Action;

    use super::*;

    /// The same log, as if its entries had been written after a rollback.
    fn in_a_later_era(shelf: &[(Key, Bytes)], cell: CellId) -> Vec<(Key, Bytes)> {
        let Stored { me, mut snapshot, .. } = Stored::read(shelf.iter().map(|(key, it)| (key.slot, it))).unwrap();
        snapshot.entries.iter_mut().for_each(|entry| entry.epoch.0 += 1 << 30);
        assert!(Era::of(snapshot.end().0) > Era::default());
        let slots = Stored::fresh(me, snapshot).slots();
        slots.into_iter().map(|(slot, value)| (Key { shelf: cell.0, slot }, value)).collect()
    }

    #[test]
    fn numbers_of_a_later_era_are_noticed_on_any_one_disk() {
        let mut sim = Sim::story("peers.online = 3\nworld.cells_per_peer = 0.3\nworld.cell_kb = 10");
        assert!(matches!(sim.act(PeerNo(0), Action::Gather { node: None }), Outcome::Saved { .. }));
        sim.run_for(Duration::from_secs(10));
        assert_eq!(find(&sim, |peer, cell| sim.shelf(peer, cell)), None);
        for odd in sim.peers() {
            let shelf = |peer, cell| match sim.shelf(peer, cell) {
                shelf if peer == odd => in_a_later_era(&shelf, cell),
                shelf => shelf,
            };
            assert!(find(&sim, shelf).is_some_and(|leap| leap.starts_with(&format!("{odd}'s"))));
        }
    }
}
