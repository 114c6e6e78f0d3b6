//! Chunks that are damaged where there are few copies of them, or none.

use driftmoor_sim::Sim;
use peer::stored;
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{CellId, ChunkRef, Data};

use crate::small_worlds::{founded, until_every_group_has};
use crate::telling::{Telling, secs};

const FOUNDER: PeerNo = PeerNo(0);
const CELL: CellId = CellId(0);

/// Writes until the checkpoint names so many pages.
fn pages(sim: &mut Sim, count: usize) -> Vec<ChunkRef> {
    let named = (0..=255).find_map(|number| {
        sim.saves(FOUNDER, Action::Write { data: Data(vec![number; 16_000].into()) });
        sim.run_for(secs(1) / 10);
        stored::chunks(&sim.shelf(FOUNDER, CELL)).filter(|named| named.len() >= count)
    });
    named.expect("pages are sealed")
}

#[test]
fn a_lone_voter_mends_a_chunk_from_a_friend_who_has_no_vote() {
    let mut sim = founded(1, 1);
    sim.tamper(FOUNDER, |peer| peer.set_always_on());
    let friend = sim.join(FOUNDER);
    sim.gets_through(5, friend);
    let page = pages(&mut sim, 1)[0].hash;
    sim.within(60, "the friend only follows", |sim| sim.voters(CELL) == [FOUNDER] && sim.is_whole(friend, page));

    sim.damage(FOUNDER, page);
    sim.within(20, "the page is mended", |sim| sim.is_whole(FOUNDER, page));
    assert_eq!(sim.status(FOUNDER).alarms, []);
}

#[test]
fn a_cell_with_chunks_that_nobody_has_is_replicated_without_them_and_raises_an_alarm() {
    let mut sim = founded(1, 1);
    let pages = pages(&mut sim, 12);
    let (lost, sound) = pages.split_at(8);
    lost.iter().for_each(|page| sim.damage(FOUNDER, page.hash));
    let friends = [sim.join(FOUNDER), sim.join(FOUNDER)];
    friends.into_iter().for_each(|friend| sim.gets_through(5, friend));
    until_every_group_has(&mut sim, 3);
    sim.within(20, "all tell their owners", |sim| {
        [FOUNDER, friends[0], friends[1]].into_iter().all(|peer| sim.status(peer).alarms.len() == 1)
    });

    sim.leave(FOUNDER);
    sim.gets_through(5, friends[0]);
    assert!(friends.iter().all(|friend| sound.iter().all(|page| sim.is_whole(*friend, page.hash))));
}

#[test]
fn a_seat_that_is_taken_back_goes_on_missing_a_chunk_that_nobody_has() {
    let mut sim = founded(1, 1);
    let lost = pages(&mut sim, 2)[0].hash;
    sim.damage(FOUNDER, lost);
    let friend = sim.join(FOUNDER);
    until_every_group_has(&mut sim, 2);
    sim.within(20, "the friend tells its owner", |sim| sim.status(friend).alarms.len() == 1);

    sim.crash(FOUNDER, DiskFate::Empty);
    sim.restart(FOUNDER);
    sim.gets_through(40, FOUNDER);
    sim.run_for(secs(5));
    assert_eq!(sim.status(FOUNDER).alarms.len(), 1);
}
