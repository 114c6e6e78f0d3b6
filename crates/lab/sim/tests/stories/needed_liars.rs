//! A liar without whom the voters that run are no majority, or who is one of under five.

use driftmoor_sim::Sim;
use peer::Falsehood::{ForgeLogin, LogObsolete, SeatOwnKeys};
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, secs};

const CELL: CellId = CellId(0);

#[test]
fn it_gives_a_made_up_key_no_vote_before_the_others_yield() {
    let mut sim = Sim::story("peers.online = 16\nworld.cells_per_peer = 0.05");
    sim.run_for(secs(25));
    let liar = sim.coordinator(CELL).unwrap();
    let followers = Vec::from_iter(sim.voters(CELL).into_iter().filter(|voter| *voter != liar));
    // Nobody can be recruited in time.
    sim.all_but(&sim.voters(CELL)).into_iter().for_each(|other| sim.condition(other, |it| it.disk_full = true));
    followers[..3].iter().for_each(|voter| sim.pause(*voter));
    sim.within(10, "six voters are left", |sim| sim.judge().voters(CELL).len() == 6);
    followers[3..5].iter().for_each(|voter| sim.pause(*voter));
    sim.have_lie(liar, &[SeatOwnKeys]);
    assert!(!sim.run_until(secs(8), |sim| sim.made_up_voters(CELL) > 0), "a made-up key votes at once");
}

#[test]
#[should_panic(expected = "known issue 532")]
fn one_of_three_locks_nobody_out_for_longer_than_it_lies() {
    let mut sim = Sim::story("peers.online = 3\nworld.cells_per_peer = 0.3");
    // The first coordinator may hand over to a better one.
    sim.run_for(secs(60));
    let liar = sim.coordinator(CELL).unwrap();
    sim.have_lie(liar, &[ForgeLogin, LogObsolete]);
    sim.run_for(secs(30));
    let is_told = |(.., note): &(_, _, peer::Note)| matches!(note, peer::Note::Lied { lie: LogObsolete, .. });
    assert!(sim.notes().iter().any(is_told), "the scene is not set");
    sim.have_lie(liar, &[]);
    let friends = sim.all_but(&[liar]);
    for &friend in &friends {
        sim.crash(friend, DiskFate::Kept);
        sim.restart(friend);
    }
    let all_play = sim.run_until(secs(60), |sim| friends.iter().all(|friend| sim.is_in_play(*friend)));
    assert!(all_play, "known issue 532: a player stays locked out");
}
