//! Shaping the ground.

use driftmoor_rules::limits::*;
use driftmoor_rules::*;
use game::{Game, Loss};
use wire::{Rng, encode};

use crate::homesteads::homestead;
use crate::island::*;

fn dab(brush: Brush, x: u8, y: u8) -> Action {
    Action::Sculpt { brush, size: MAX_BRUSH, spots: vec![Spot { x, y }] }
}

fn settle_first(island: &mut Island) -> Result<Event, Breach> {
    island.act(ADA, island.settling(&island.view.terrain[0]))
}

#[test]
fn settling_early_or_late_gives_the_same_ground_and_lets_the_old_chunk_go() {
    let (mut eager, mut lazy) = (homestead(), homestead());
    for brush in [Brush::Raise, Brush::Sand, Brush::Level, Brush::Dig] {
        [&mut eager, &mut lazy].into_iter().for_each(|island| _ = island.act(ADA, dab(brush, 136, 136)).unwrap());
        settle_first(&mut eager).unwrap();
    }
    settle_first(&mut lazy).unwrap();
    assert_eq!(
        (eager.view.terrain.clone(), eager.cell.chunks().count(), eager.chunks.len()),
        (lazy.view.terrain, 1, 4)
    );
}

#[test]
fn only_a_keeper_shapes_a_homestead_and_only_the_true_old_ground_settles_it() {
    let mut island = homestead();
    assert_eq!(island.act(BOB, dab(Brush::Dig, 136, 136)), Err(Breach::NotYours));
    assert_eq!(island.act(ADA, dab(Brush::Dig, 0, 0)), Err(Breach::EdgeOfWorld));
    island.act(ADA, dab(Brush::Dig, 136, 136)).unwrap();
    let (first, patch) = (island.settling(&island.view.terrain[0]), island.view.terrain[0].id);
    island.act(ADA, first.clone()).unwrap();
    island.act(ADA, dab(Brush::Raise, 136, 136)).unwrap();
    for outdated_or_forged in [first, Action::Settle { patch, old: data(PATCH_BYTES, 1) }] {
        assert_eq!(island.act(ADA, outdated_or_forged), Err(Breach::AlreadySettled));
    }
}

#[test]
fn ground_that_nobody_settles_cannot_swell_the_view() {
    let mut island = Island::with(&[ADA]);
    let stroke = Action::Sculpt { brush: Brush::Raise, size: 8, spots: vec![Spot::CENTRE; MAX_DABS] };
    while island.act(ADA, stroke.clone()).is_ok() {}
    assert_eq!(island.act(ADA, stroke.clone()), Err(Breach::Unsettled));
    assert!(encode(&island.view).len() < 17_000 && !island.view.is_wild());
    settle_first(&mut island).unwrap();
    island.act(ADA, stroke).unwrap();
}

#[test]
fn a_well_used_island_is_megabytes_of_which_a_newcomer_needs_kilobytes() {
    let (mut island, mut rng) = (homestead(), Rng::with_seed(1));
    for _ in 0..2000 {
        let (brush, start) = (Brush::ALL[rng.usize(..9)], Spot { x: rng.u8(..), y: rng.u8(..) });
        let spots = (0..8).map(|_| island.view.shape.ashore(start.near(10, rng.u32(..)))).collect();
        island.act(ADA, Action::Sculpt { brush, size: 6, spots }).unwrap();
        while let Some(patch) = island.view.unsettled() {
            island.act(ADA, island.settling(patch)).unwrap();
        }
    }
    let (bulk, view) = (island.cell.chunks().map(|chunk| chunk.len).sum::<u32>(), encode(&island.view).len());
    println!("{bulk} bytes of ground, and a view of {view}");
    assert!(bulk > 1_600_000 && view < 16_000);

    let saved = game::Cell::save(&mut island.cell);
    assert_eq!(Driftmoor.load(&saved).unwrap().save(), saved);
    island.cell.salvage(&world(), Loss { movables: false, chunks: &saved.chunks[..5] });
    assert!(island.cell.chunks().eq(saved.chunks[5..].iter().copied()));
}
