//! Thaws of a cell with a page that is damaged wherever it is a file, and that only some voters' logs can make again.

use driftmoor_sim::Sim;
use peer::stored;
use rules::Action;
use stage::PeerNo;
use stage::scenario::Direction;
use wire::{CellId, Data, Epoch, Hash, Index};

use crate::telling::{Telling, secs};
use crate::thaws::{all_have, has_given_way, power_cut, ward};

struct Frozen {
    sim: Sim,
    cell: CellId,
    page: Hash,
    /// Those whose checkpoints name the page come before those who have the entry that seals it.
    voters: Vec<PeerNo>,
}

impl Frozen {
    /// So many voters outlast the others and write a checkpoint. If the first is to be ahead, it is the coordinator.
    fn new(checkpoints: usize, is_ahead: bool) -> Self {
        let world = "peers.online = 90\nworld.cells_per_peer = 0.1\nworld.thaws = true";
        let mut sim = Sim::story(&format!("{world}\nplayers.actions_per_s = 0\nplayers.zipf = 0"));
        sim.run_for(secs(10));
        let (cell, player) = ward(&mut sim);
        let mut voters = sim.voters(cell);
        voters.sort_by_key(|&voter| (Some(voter) == sim.coordinator(cell)) != is_ahead);
        let named = |sim: &Sim, voter| stored::chunks(&sim.shelf(voter, cell)).unwrap();
        let write = |sim: &mut Sim, len| sim.saves(player, Action::Write { data: Data(vec![7; len].into()) });
        // The checkpoint after these is so big that the next is due only when the cell falls asleep.
        (0..4).for_each(|_| write(&mut sim, 16_000));
        sim.run_for(secs(8));
        let before = named(&sim, voters[0]);
        write(&mut sim, 2000);
        // Followers are slow to learn that an entry is committed. Behind a coordinator, they never do.
        sim.run_for(if is_ahead { secs(1) / 3 } else { secs(3) });
        power_cut(&mut sim, &voters[checkpoints..]);
        let cuts = Vec::from_iter(voters[1..checkpoints].iter().map(|&it| sim.partition(&[it], Direction::Both)));
        if is_ahead {
            sim.send(player, Action::Say { text: "one more".into() });
        }
        let new = |sim: &Sim, voter| named(sim, voter).into_iter().find(|it| !before.contains(it));
        sim.within(30, "checkpoints name the page", |sim| {
            voters[..checkpoints].iter().all(|it| new(sim, *it).is_some())
        });
        power_cut(&mut sim, &voters[..checkpoints]);
        cuts.into_iter().for_each(|cut| sim.mend(cut));
        assert!(voters[checkpoints..].iter().all(|it| new(&sim, *it).is_none()), "the scene is not set");
        let page = new(&sim, voters[0]).unwrap().hash;
        voters.iter().for_each(|voter| sim.damage(*voter, page));
        Self { sim, cell, page, voters }
    }

    fn end_of_log(&self, place: usize) -> (Epoch, Index) {
        let shelf = self.sim.shelf(self.voters[place], self.cell);
        stored::logged_audit(&rules::Driftmoor, self.sim.population().world(), &shelf).unwrap().0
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
