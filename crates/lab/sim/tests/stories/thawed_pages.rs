//! Thaws of a cell with a page that is damaged wherever it is a file, and that only some voters' logs can make again.

use driftmoor_sim::{Sim, Verdict};
use peer::stored;
use rules::Action;
use stage::PeerNo;
use wire::{CellId, Data, Epoch, Hash, Index};

use crate::forgeries::is_of_kind;
use crate::telling::{Telling, secs};
use crate::thaws::{all_have, has_given_way, power_cut, ward};

const MAJORITYS_SIGNATURES: usize = 5 * 64;

struct Frozen {
    sim: Sim,
    cell: CellId,
    page: Hash,
    /// Those whose checkpoints name the page come before those who have the entry that seals it.
    voters: Vec<PeerNo>,
}

/// A checkpoint is due once the log is as long as the last. This stops less than one long write short of that.
fn fill_log(sim: &mut Sim, cell: CellId, player: PeerNo) {
    let voter = sim.voters(cell)[0];
    let room = |sim: &Sim| {
        let lengths = Vec::from_iter(sim.shelf(voter, cell).iter().map(|(_, record)| record.len()));
        (2 * lengths.iter().max().unwrap()).saturating_sub(lengths.iter().sum())
    };
    while room(sim) > 12_000 {
        (0..8).for_each(|_| _ = sim.send(player, Action::Say { text: "la".repeat(120) }));
        sim.run_for(secs(1) / 2);
    }
}

fn end_of_log(sim: &Sim, voter: PeerNo, cell: CellId) -> (Epoch, Index) {
    stored::logged_audit(&rules::Driftmoor, sim.population().world(), &sim.shelf(voter, cell)).unwrap().0
}

impl Frozen {
    /// So many voters hear that a checkpoint is agreed, of whom the first is the coordinator.
    fn new(checkpoints: usize, is_ahead: bool) -> Self {
        let world = "peers.online = 90\nworld.cells_per_peer = 0.1\nworld.thaws = true";
        let mut sim = Sim::story(&format!("{world}\nplayers.actions_per_s = 0\nplayers.zipf = 0"));
        sim.run_for(secs(10));
        let (cell, player) = ward(&mut sim);
        let named = |sim: &Sim, voter| stored::chunks(&sim.shelf(voter, cell)).unwrap();
        let write = |sim: &mut Sim| sim.saves(player, Action::Write { data: Data(vec![7; 16_000].into()) });
        (0..4).for_each(|_| write(&mut sim));
        sim.run_for(secs(8));
        fill_log(&mut sim, cell, player);
        let mut voters = sim.voters(cell);
        voters.sort_by_key(|&voter| Some(voter) != sim.coordinator(cell));
        let (before, deaf) = (named(&sim, voters[0]), voters[checkpoints..].to_vec());
        sim.intercept(move |_, _, to, packet| {
            let is_verdict = packet.head.len() > MAJORITYS_SIGNATURES && is_of_kind(packet, "Body Checkpoint");
            if is_verdict && deaf.contains(&to) { Verdict::Drop } else { Verdict::Pass }
        });
        // It seals the page, and makes a checkpoint due.
        write(&mut sim);
        // Followers write down that an entry is committed only with the next. Behind a coordinator, they never do.
        sim.run_for(if is_ahead { secs(1) / 2 } else { secs(7) / 2 });
        let are_level =
            |sim: &mut Sim| voters.iter().all(|it| end_of_log(sim, *it, cell) == end_of_log(sim, voters[0], cell));
        sim.within(5, "the logs are equal", |sim| is_ahead || are_level(sim));
        power_cut(&mut sim, &voters[1..]);
        if is_ahead {
            sim.send(player, Action::Say { text: "one more".into() });
            sim.run_for(secs(1) / 3);
        }
        power_cut(&mut sim, &voters[..1]);
        sim.intercept(|_, _, _, _| Verdict::Pass);
        let new = |sim: &Sim, voter| named(sim, voter).into_iter().find(|it| !before.contains(it));
        let are_set = |(place, voter): (usize, &PeerNo)| new(&sim, *voter).is_some() == (place < checkpoints);
        assert!(voters.iter().enumerate().all(are_set), "the scene is not set");
        let page = new(&sim, voters[0]).unwrap().hash;
        voters.iter().for_each(|voter| sim.damage(*voter, page));
        Self { sim, cell, page, voters }
    }

    fn end_of_log(&self, place: usize) -> (Epoch, Index) {
        end_of_log(&self.sim, self.voters[place], self.cell)
    }

    fn restart(&mut self, places: &[usize]) {
        places.iter().for_each(|&place| self.sim.restart(self.voters[place]));
    }

    /// They come together, and go for good.
    fn visit(&mut self, places: &[usize]) {
        self.restart(places);
        self.sim.run_for(secs(50));
        places.iter().for_each(|&place| power_cut(&mut self.sim, &[self.voters[place]]));
    }

    fn await_thaw(&mut self) {
        self.sim.within(60, "the cell thaws", |sim| {
            sim.judge();
            sim.coordinator(self.cell).is_some_and(|it| sim.is_running(it))
        });
    }

    #[track_caller]
    fn await_page(&mut self, seconds: u64) {
        self.sim.within(seconds, "the successor has the page", |sim| {
            sim.judge();
            all_have(sim, self.cell, self.page)
        });
    }
}

fn thaw_by_turns(is_ahead: bool, turns: &[&[usize]]) {
    let mut frozen = Frozen::new(1, is_ahead);
    assert_eq!(frozen.end_of_log(0).cmp(&frozen.end_of_log(1)), is_ahead.cmp(&false), "the scene is not set");
    turns.iter().for_each(|turn| frozen.visit(turn));
    frozen.await_thaw();
    frozen.await_page(60);
}

#[test]
fn an_equal_log_makes_the_page_that_the_first_to_promise_lacks() {
    thaw_by_turns(false, &[&[0], &[1, 2, 3], &[4, 5]]);
}

#[test]
fn the_last_to_promise_makes_the_page_that_five_equal_logs_lack() {
    let mut frozen = Frozen::new(5, false);
    assert_eq!(frozen.end_of_log(0), frozen.end_of_log(8), "the scene is not set");
    [&[0, 1, 2][..], &[3, 4], &[8]].iter().for_each(|turn| frozen.visit(turn));
    frozen.await_thaw();
    frozen.await_page(60);
}

#[test]
fn a_log_that_is_behind_makes_the_page_that_the_best_lacks() {
    thaw_by_turns(true, &[&[0], &[1, 2, 3], &[4, 5]]);
}

#[test]
fn a_page_outlasts_those_who_could_make_it_when_a_better_log_comes_last_without_it() {
    thaw_by_turns(true, &[&[1, 2, 3], &[4, 5], &[0]]);
}

#[test]
fn a_superseded_replica_is_kept_until_the_successor_has_the_page_that_its_log_makes() {
    let mut frozen = Frozen::new(8, false);
    [[0, 1, 2], [3, 4, 5]].iter().for_each(|turn| frozen.visit(turn));
    frozen.await_thaw();
    assert!(!all_have(&frozen.sim, frozen.cell, frozen.page), "the scene is not set");
    frozen.restart(&[8]);
    frozen.await_page(150);
    let Frozen { mut sim, cell, voters, .. } = frozen;
    let late = voters[8];
    sim.within(150, "the old replica goes", |sim| has_given_way(sim, late, cell));
}

#[test]
fn a_founder_that_never_promised_makes_the_page_from_its_old_log() {
    let mut frozen = Frozen::new(8, false);
    [&[0, 1, 2][..], &[3, 4]].iter().for_each(|turn| frozen.visit(turn));
    frozen.restart(&[5]);
    // Too late to promise, and in time to be chosen.
    frozen.sim.run_for(secs(10));
    frozen.restart(&[8]);
    frozen.await_thaw();
    assert!(frozen.sim.voters(frozen.cell).contains(&frozen.voters[8]), "the scene is not set");
    frozen.await_page(90);
}
