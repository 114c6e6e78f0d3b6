//! Is every cell still where a stranger would look for it? The final audit reads disks, and so cannot tell.

use std::time::Duration;

use api::{Reply, Request};
use stage::PeerNo;
use wire::CellId;

use super::Sim;

/// Cells that one peer is asked for at a time.
const AT_ONCE: usize = 8;
/// A peer gives up sooner than this, and says so.
const PATIENCE: Duration = Duration::from_secs(20);
const GLANCE: Duration = Duration::from_millis(500);

impl Sim {
    /// Asks some peer about each cell that has been born, as a client would. Says how many were asked for, and how many
    /// of those did not answer. The judge must have had its last facts.
    pub(super) fn seek(&mut self) -> (usize, usize) {
        let born = |cell: &CellId| !self.voters(*cell).is_empty();
        let cells: Vec<_> = (0..self.population.world().cells).map(CellId).filter(born).collect();
        let seekers: Vec<_> = self.peers().filter(|peer| self.is_running(*peer)).collect();
        let found: usize = cells.chunks(AT_ONCE * seekers.len().max(1)).map(|some| self.find(some, &seekers)).sum();
        (cells.len(), cells.len() - found)
    }

    fn find(&mut self, cells: &[CellId], seekers: &[PeerNo]) -> usize {
        for &seeker in seekers {
            self.engine.with(seeker, |host, _| host.transcript = Some(Box::default()));
        }
        for (&cell, &seeker) in cells.iter().zip(seekers.iter().cycle()) {
            self.request(seeker, Request::Audit { tag: cell.0, cell });
        }
        let found = |sim: &Self| {
            let replies = seekers.iter().flat_map(|seeker| &sim.transcript(*seeker).replies);
            replies.filter(|(_, reply)| matches!(reply, Reply::Audit { .. })).count()
        };
        let end = self.now() + PATIENCE;
        while self.now() < end && found(self) < cells.len() {
            self.engine.run_to(self.now() + GLANCE);
        }
        found(self)
    }
}
