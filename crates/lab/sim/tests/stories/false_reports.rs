//! One peer runs altered code, and lies to those who copy a cell, survey the world or look for a cell's voters.

use std::collections::BTreeMap;

use api::{Reply, Request};
use driftmoor_sim::Sim;
use peer::Ceilings;
use peer::Falsehood::*;
use peer::backup::{Patch, Snapshot, Tip};
use peer::hostile::Lie;
use peer::succession::Collect;
use stage::PeerNo;
use wire::{Bytes, CellId, Data, PeerId, decode, encode};

use crate::lying_voters::at_play;
use crate::overview::overview;
use crate::strangers::insist;
use crate::telling::{Telling, secs};

fn data_of(reply: Reply) -> Bytes {
    let Reply::Read { data, .. } = reply else { panic!("{reply:?}") };
    data.0
}

/// Fetches a copy as a round of copying does, and says whether all of it may be kept.
fn takes_a_copy(sim: &mut Sim, friend: PeerNo, cell: CellId) -> bool {
    let changes = data_of(sim.ask(friend, |tag| Request::Changes { tag }));
    let (_, ceilings): (BTreeMap<CellId, Tip>, Ceilings) = decode(&changes).unwrap();
    let (copy, confirmed) = copy_of(sim, friend, cell);
    ceilings.admit(cell, copy.tip()) && confirmed == Some(copy)
}

/// What one host gives, and what the others confirm of it.
fn copy_of(sim: &mut Sim, friend: PeerNo, cell: CellId) -> (Snapshot, Option<Snapshot>) {
    let patch = data_of(sim.ask(friend, |tag| Request::Copy { tag, cell, have: Data::default() }));
    let copy: Snapshot = decode(&decode::<Patch>(&patch).unwrap().apply(&[]).unwrap()).unwrap();
    let confirmed = confirm(sim, friend, &copy);
    (copy, confirmed)
}

fn confirm(sim: &mut Sim, friend: PeerNo, copy: &Snapshot) -> Option<Snapshot> {
    let what = Data(encode(&Collect::Digests(copy.cell, copy.stretch())));
    let digests = data_of(sim.ask(friend, |tag| Request::Collect { tag, what }));
    copy.confirmed_by(&decode(&digests).unwrap())
}

#[test]
fn a_copy_that_no_true_one_could_replace_is_not_taken() {
    let (mut sim, friend, cell, liar) = at_play();
    sim.have_lie(liar, &[InflateCopy]);
    (0..4).for_each(|_| assert!(!takes_a_copy(&mut sim, friend, cell)));
    // Each question moves the serial on, by which the liar chooses between the epoch and the index.
    sim.audit_of(friend, cell);
    assert!(!takes_a_copy(&mut sim, friend, cell));
    sim.have_lie(liar, &[]);
    assert!(takes_a_copy(&mut sim, friend, cell));
}

#[test]
fn nor_is_one_with_an_entry_that_was_never_proposed() {
    let (mut sim, friend, cell, liar) = at_play();
    sim.have_lie(liar, &[ForgeCopy]);
    assert!(!takes_a_copy(&mut sim, friend, cell), "a false copy is taken");
    let (mut forged, mut confirmed) = copy_of(&mut sim, friend, cell);
    // If a true entry takes the false one's place between the two questions, no host agrees with any of the copy.
    if confirmed.is_none() {
        let end = forged.end();
        (forged, confirmed) = copy_of(&mut sim, friend, cell);
        assert!(forged.end() > end, "all of it is refused though the log has not moved");
    }
    assert_eq!(confirmed.map(|it| it.end().0 + 1), Some(forged.end().0), "what is true of it is not kept");
}

#[test]
fn true_copies_are_confirmed_whether_their_cells_are_busy_or_idle_and_when_one_host_is_left() {
    let mut sim =
        Sim::story("peers.online = 12\nworld.cells_per_peer = 1\nworld.cell_kb = 0\nplayers.actions_per_s = 4");
    let (cells, mut refused) = (Vec::from_iter((0..12).map(CellId)), 0);
    for _ in 0..4 {
        sim.run_for(secs(10));
        refused += cells.iter().filter(|&&cell| copy_of(&mut sim, PeerNo(0), cell).1.is_none()).count();
    }
    // A busy cell may take a checkpoint between the two questions.
    assert!(refused <= 1, "{refused} of 48 were refused");
    sim.obey(stage::Order::Settle);
    sim.run_for(secs(20));
    for &cell in &cells {
        assert!(takes_a_copy(&mut sim, PeerNo(0), cell), "cell {cell}");
    }
    let last = sim.coordinator(cells[0]).unwrap();
    let (copy, _) = copy_of(&mut sim, last, cells[0]);
    sim.all_but(&[last]).into_iter().for_each(|peer| sim.crash(peer, stage::scenario::DiskFate::Kept));
    sim.run_for(secs(30));
    assert!(confirm(&mut sim, last, &copy) == Some(copy), "the last host's word is not taken");
}

#[test]
fn no_peer_can_have_a_working_cell_shown_as_frozen() {
    let (mut sim, watcher, _, liar) = at_play();
    sim.have_lie(liar, &[InventFrozen]);
    assert_eq!(overview(&mut sim, watcher).frozen.count, 0, "a working cell is shown as frozen");
}

#[test]
fn nor_to_any_other_watcher_whatever_its_part_in_that_cell() {
    let (mut sim, _, _, liar) = at_play();
    sim.have_lie(liar, &[InventFrozen]);
    for watcher in sim.all_but(&[liar]) {
        assert_eq!(overview(&mut sim, watcher).frozen.cells, [], "at {watcher:?}");
    }
}

#[test]
#[should_panic(expected = "known issue K73: an unborn cell is shown as frozen")]
fn no_peer_can_have_an_unborn_cell_shown_as_frozen() {
    let mut sim = Sim::story("world.start = 'founded'\npeers.online = 6\nworld.cells_per_peer = 20");
    sim.run_for(secs(20));
    let unborn = CellId(sim.population().world().cells - 1);
    assert!(sim.voters(unborn).is_empty(), "the scene is not set");
    sim.have_lie(PeerNo(3), &[InventFrozen]);
    let shown = overview(&mut sim, PeerNo(1)).frozen.cells;
    assert!(shown.iter().all(|&it| it == unborn), "a working cell is shown as frozen");
    assert!(shown.is_empty(), "known issue K73: an unborn cell is shown as frozen");
}

#[test]
#[should_panic(expected = "known issue K58: an invented avatar has arrived")]
fn a_guest_among_a_few_friends_cannot_deliver_in_the_name_of_a_cell_that_it_does_not_host() {
    let mut sim = Sim::story("world.start = 'founded'\npeers.online = 6\nworld.cells_per_peer = 20");
    sim.run_for(secs(20));
    let (liar, to, _) = sim.guest();
    let unborn = (0..120).map(CellId).rfind(|&it| sim.voters(it).is_empty()).unwrap();
    let (hosts, player) = (sim.all_but(&[liar]), PeerId([7; 32]));
    insist(&mut sim, 8, liar, &hosts, unborn, &Lie::Deliver { to, player });
    let avatars = sim.audit_of(liar, to).ledger.avatars;
    assert!(!avatars.contains(&player), "known issue K58: an invented avatar has arrived");
}
