//! What becomes of the logs of a host that was away while its groups went on.

use driftmoor_sim::Sim;
use peer::stored::sleeping;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, MemberId};

use crate::custodians::{kill, restart};
use crate::outsiders::{hosted, replica};
use crate::telling::{Telling, secs};

const AWAY: PeerNo = PeerNo(5);
/// No chain reaches back over so many changes of every peer.
const BEYOND_EVERY_CHAIN: usize = 4;

struct Returned {
    sim: Sim,
    others: Vec<PeerNo>,
    old: Vec<(CellId, MemberId)>,
}

fn runs(sim: &Sim, (cell, member): (CellId, MemberId)) -> bool {
    replica(sim, AWAY, cell).is_some_and(|it| it.0 == member)
}

impl Returned {
    fn after(turnovers: usize) -> Self {
        let mut sim = Sim::story("peers.online = 12\nworld.cells_per_peer = 3\nworld.cell_kb = 0");
        let mut others = sim.all_but(&[AWAY]);
        let old = Vec::from_iter(hosted(&mut sim, AWAY).into_iter().map(|it| (it, replica(&sim, AWAY, it).unwrap().0)));
        sim.crash(AWAY, DiskFate::Kept);
        sim.run_for(secs(60));
        let mut inviter = others[0];
        for place in (0..others.len()).cycle().take(turnovers * others.len()) {
            inviter = sim.join(inviter);
            let leaver = std::mem::replace(&mut others[place], inviter);
            sim.run_for(secs(10));
            sim.leave(leaver);
            sim.run_for(secs(10));
        }
        let invite = sim.invite(inviter);
        sim.restart_with(AWAY, invite);
        sim.within(400, "its orphans have stopped", |sim| !old.iter().any(|&it| runs(sim, it)));
        sim.run_for(secs(5));
        assert!(old.len() > 16, "the scene is not set");
        Self { sim, others, old }
    }

    /// How many of its old logs it has, asleep or not.
    fn kept(&self) -> usize {
        let is_kept =
            |it: &&(CellId, _)| runs(&self.sim, **it) || sleeping(&self.sim.shelf(AWAY, it.0)).contains(&it.1);
        self.old.iter().filter(is_kept).count()
    }

    /// A day later it plays with so many of the others, who stay long enough to replace it.
    fn next_evening(&mut self, company: usize) {
        let running = Vec::from_iter(self.sim.peers().filter(|it| self.sim.is_running(*it)));
        kill(&mut self.sim, &running);
        self.sim.run_for(secs(24 * 3600));
        restart(&mut self.sim, &[&self.others[..company], &[AWAY]].concat());
        self.sim.run_for(secs(40));
        self.sim.crash(AWAY, DiskFate::Kept);
        self.sim.run_for(secs(10));
    }
}

#[test]
fn they_leave_the_disk_at_once_if_a_chain_reaches_them() {
    for turnovers in [0, 1] {
        let mut returned = Returned::after(turnovers);
        assert_eq!(returned.kept(), 0);
        returned.sim.gets_through(20, AWAY);
        returned.sim.assert_promises_kept();
    }
}

#[test]
fn otherwise_they_sleep_for_a_few_days_and_do_not_pile_up_in_a_month() {
    let mut returned = Returned::after(BEYOND_EVERY_CHAIN);
    let cells = returned.sim.population().world().cells;
    for day in 1..=30 {
        returned.next_evening(returned.others.len());
        let asleep: usize = (0..cells).map(|cell| sleeping(&returned.sim.shelf(AWAY, CellId(cell))).len()).sum();
        match day {
            1 => assert_eq!(returned.kept(), returned.old.len()),
            5.. => assert_eq!(asleep, 0, "on day {day}"),
            _ => assert!(!returned.old.iter().any(|&it| runs(&returned.sim, it))),
        }
    }
    returned.sim.restart(AWAY);
    returned.sim.gets_through(20, AWAY);
    returned.sim.assert_promises_kept();
}

#[test]
fn those_of_frozen_cells_never_go() {
    let mut returned = Returned::after(BEYOND_EVERY_CHAIN);
    let has_copy = |&(cell, _): &(CellId, _)| peer::stored::copies(&returned.sim.shelf(AWAY, cell)).count() == 1;
    assert!(returned.old.iter().all(has_copy), "a successor world could not be founded from them");
    (0..10).for_each(|_| returned.next_evening(3));
    assert_eq!(returned.kept(), returned.old.len());
}
