//! A voter runs altered code, and tries to have a cell given a successor of its own making.

use driftmoor_sim::Sim;
use peer::Rare;
use peer::hostile::Lie;
use stage::PeerNo;
use wire::{CellId, MemberId, Planted, Time};

use crate::custodians::{kill, restart, runs};
use crate::custody::settled_custodian;
use crate::telling::{Telling, secs};
use crate::thaws::{MIDDLE, ROOT, shared, wards_of_root};

/// A child of the root whose players have all sailed away, so that it commits nothing by itself.
fn idle_ward(keys: &str) -> (Sim, CellId) {
    let shape = "peers.online = 45\nworld.cells_per_peer = 0.2\nworld.thaws = true\nplayers.zipf = 0";
    let mut sim = Sim::story(&format!("{keys}\n{shape}"));
    sim.run_for(secs(10));
    let mut children = Vec::from_iter((1..9).map(CellId));
    children.retain(|&cell| cell != MIDDLE && sim.coordinator(cell) != sim.coordinator(ROOT));
    let cell = children.into_iter().min_by_key(|&cell| shared(&sim, cell, ROOT)).unwrap();
    for player in Vec::from_iter(sim.peers().filter(|&it| sim.cell_of(it) == Some(cell))) {
        sim.travel(player, MIDDLE);
    }
    sim.run_for(secs(10));
    (sim, cell)
}

fn outsiders(sim: &Sim, cell: CellId) -> Vec<PeerNo> {
    sim.all_but(&[sim.voters(cell), sim.voters(ROOT)].concat())
}

/// They say that they are all of the cell's voters.
fn pass_for_the_group(sim: &mut Sim, cell: CellId, keys: [PeerNo; 3]) {
    let voters = Vec::from_iter((1..).map(MemberId).zip(keys.map(|it| sim.contact(it))));
    keys.into_iter().for_each(|key| sim.tamper(key, |peer| peer.forge_thaw(cell, &voters)));
}

fn gets_a_successor(sim: &mut Sim) -> bool {
    sim.run_until(secs(60), |sim| sim.has_taken(Rare::Thawed, Time(0)))
}

/// The liar coordinates the ward. So many of its fellows die once the custodian holds a forged promise.
fn keeps_its_group(keys: &str, deaths: usize) {
    let (mut sim, cell) = idle_ward(keys);
    let (liar, others) = (sim.coordinator(cell).unwrap(), outsiders(&sim, cell));
    pass_for_the_group(&mut sim, cell, [liar, others[0], others[1]]);
    sim.within(60, "the custodian holds a forged promise", |sim| {
        sim.run_for(secs(1) / 5);
        wards_of_root(sim).iter().any(|&(ward, promises)| ward == cell && promises > 0)
    });
    let fellows = sim.majority_of(cell, &[liar]);
    kill(&mut sim, &fellows[..deaths]);
    assert!(!gets_a_successor(&mut sim), "the cell has two groups");
    sim.travel(others[2], cell);
    sim.gets_through(5, others[2]);
    sim.assert_promises_kept();
}

#[test]
fn a_voter_with_two_more_keys_gets_no_successor_beside_its_live_group() {
    ["seed = 1", "seed = 2"].into_iter().for_each(|keys| keeps_its_group(keys, 0));
}

#[test]
fn nor_while_two_of_its_fellows_are_replaced() {
    keeps_its_group("seed = 3", 2);
}

#[test]
#[should_panic(expected = "known issue K51: a promised log names its own voters")]
fn nor_while_its_group_is_frozen() {
    let (mut sim, cell) = idle_ward("");
    let (liar, others) = (sim.coordinator(cell).unwrap(), outsiders(&sim, cell));
    let majority = sim.majority_of(cell, &[liar]);
    kill(&mut sim, &majority);
    pass_for_the_group(&mut sim, cell, [liar, others[0], others[1]]);
    sim.within(10, "the cell freezes", |sim| !runs(sim, cell));
    // Its majority is dead, so whatever runs is a successor. The custodian may take a minute more to see all founders awake.
    let has_successor = sim.run_until(secs(60), |sim| runs(sim, cell) || sim.has_taken(Rare::Thawed, Time(0)));
    assert!(!has_successor, "known issue K51: a promised log names its own voters");
}

#[test]
#[should_panic(expected = "known issue K51: a custodian's followers check nothing")]
fn nor_if_one_of_those_keys_coordinates_the_custodian() {
    // In some worlds it hands the custodian over too soon.
    for seed in 1..=4 {
        let (mut sim, cell) = idle_ward(&format!("seed = {seed}"));
        let custodian = settled_custodian(&mut sim);
        let keys = [sim.coordinator(cell).unwrap(), custodian, outsiders(&sim, cell)[0]];
        if keys[0] != keys[1] {
            pass_for_the_group(&mut sim, cell, keys);
            assert!(!gets_a_successor(&mut sim), "known issue K51: a custodian's followers check nothing");
        }
    }
}

#[test]
#[should_panic(expected = "known issue K51: a promised log is not checked")]
fn a_true_thaw_does_not_start_from_a_log_that_one_voter_has_made_up() {
    let (mut sim, cell) = idle_ward("");
    let (liar, reader) = (sim.coordinator(cell).unwrap(), outsiders(&sim, cell)[0]);
    let (before, voters) = (sim.audit_of(reader, cell).version, sim.voters(cell));
    let seats = Vec::from_iter(voters.iter().map(|&it| (sim.seat(cell, it).unwrap(), sim.contact(it))));
    let gone = sim.majority_of(cell, &[liar]);
    kill(&mut sim, &gone);
    sim.tamper(liar, |peer| peer.forge_thaw(cell, &seats));
    sim.run_for(secs(45));
    kill(&mut sim, &Vec::from_iter(voters.into_iter().filter(|it| !gone.contains(it))));
    restart(&mut sim, &gone[..2]);
    // Those two may be among the founders. They take the log for a fork, so the custodian never sees all of them wake.
    assert!(
        sim.run_until(secs(60), |sim| runs(sim, cell) && !gone.contains(&sim.coordinator(cell).unwrap())),
        "the scene is not set"
    );
    // The first reader is shown nothing earlier than it has seen.
    let other = *outsiders(&sim, cell).iter().find(|&&it| it != reader && sim.is_running(it)).unwrap();
    assert!(sim.audit_of(other, cell).version >= before, "known issue K51: a promised log is not checked");
}

#[test]
fn one_voter_of_a_custodian_cannot_wake_a_successor_that_was_never_committed() {
    assert!(!founds_a_forged_successor(Planted::default()));
    #[cfg(debug_assertions)]
    assert!(founds_a_forged_successor(Planted::with(wire::Bug::WakeOnAnySignature)), "the scene is not set");
}

fn founds_a_forged_successor(victims_bug: Planted) -> bool {
    let (mut sim, cell) = idle_ward("seed = 1");
    let (mut voters, custodians) = (sim.voters(cell), sim.voters(ROOT));
    voters.sort_by_key(|it| custodians.contains(it));
    let (dead, victim) = (&voters[..5], voters[5]);
    kill(&mut sim, dead);
    sim.run_for(secs(5));
    let liar = *custodians.iter().find(|it| !voters.contains(it) && sim.coordinator(ROOT) != Some(**it)).unwrap();
    sim.tamper(victim, |peer| peer.plant(victims_bug));
    let frozen = |sim: &mut Sim| sim.status(victim).hosted.into_iter().find(|it| it.cell == cell).map(|it| it.voters);
    let before = frozen(&mut sim);
    (0..8).any(|_| {
        let (contact, shelf) = (sim.contact(victim), sim.shelf(victim, cell));
        let lies = [Lie::Succeed(cell), Lie::Thawed(cell, shelf)];
        sim.tamper(liar, |peer| lies.into_iter().for_each(|lie| peer.lie(contact, ROOT, lie)));
        sim.run_for(secs(1));
        frozen(&mut sim) != before
    })
}
