//! The final audit: every cell, read from its voters' disks.

use judge::Happening;
use peer::stored;
use rayon::prelude::*;
use stage::judging;
use wire::CellId;

use super::Sim;
use crate::disk::Contents;

/// Cells audited at once, which bounds the memory that their contents take.
const BATCH: usize = 4096;

impl Sim {
    pub(super) fn audit(&mut self) {
        let world = *self.population.world();
        let cells: Vec<_> = (0..world.cells).map(CellId).collect();
        for cells in cells.chunks(BATCH) {
            let is_led = |cell| self.judge.coordinator(cell).is_some_and(|it| self.is_running(self.number(it)));
            let majority = |cell| is_led(cell).then(|| self.voters(cell).len() / 2 + 1);
            let groups: Vec<_> = cells.iter().map(|cell| (*cell, majority(*cell), self.disks_of(*cell))).collect();
            let audits = groups.par_iter().with_min_len(256).flat_map_iter(|(cell, majority, disks)| match disks {
                Some(disks) => audit(&world, *cell, *majority, disks),
                None => Vec::new(),
            });
            for finding in audits.collect::<Vec<_>>() {
                self.judge.observe(self.engine.now(), finding);
            }
        }
    }

    /// The disks of a cell's running voters: none while it is frozen, and `None` if it was never born.
    fn disks_of(&self, cell: CellId) -> Option<Vec<&Contents>> {
        let voters = self.voters(cell);
        let hosts = voters.iter().map(|voter| self.engine.host(*voter)).filter(|host| host.has_process());
        let disks = hosts.filter(|_| !self.judge.is_frozen(cell)).map(|host| &host.disk.contents);
        (!voters.is_empty()).then(|| disks.collect())
    }
}

/// The replica that has got furthest speaks for the cell. Each page that it names must be on some voter's disk.
///
/// A disk notes a commit only with its next write, which may never come. So the best log counts whole if a `majority` holds
/// it. That is `None` without a coordinator, and then any best log does.
fn audit(world: &wire::World, cell: CellId, majority: Option<usize>, disks: &[&Contents]) -> Vec<Happening> {
    let shelves = || disks.iter().map(|disk| disk.shelf(stored::group_key(cell).shelf));
    let logs: Vec<_> = shelves().filter_map(|shelf| judging::logged_audit(world, &shelf)).collect();
    let best_end = logs.iter().map(|(end, _)| *end).max();
    let holders = logs.iter().filter(|(end, _)| Some(*end) == best_end).count();
    let best = if majority.is_none_or(|majority| holders >= majority) {
        logs.into_iter().max_by_key(|(end, _)| *end).map(|(_, audit)| audit)
    } else {
        let replicas = shelves().filter_map(|shelf| judging::audit(world, &shelf));
        replicas.max_by_key(|(index, _)| *index).map(|(_, audit)| audit)
    };
    let Some(audit) = best else { return vec![Happening::AuditFailed(cell)] };
    let pages = audit.ledger.pages.iter().chain(&audit.ledger.mural).chain(&audit.ledger.terrain);
    let lost = pages.filter(|page| !disks.iter().any(|disk| disk.has_intact(page.hash)));
    let mut findings: Vec<_> = lost.map(|page| Happening::PageRead { cell, hash: page.hash, intact: false }).collect();
    findings.push(Happening::Audited(Box::new(audit)));
    findings
}
