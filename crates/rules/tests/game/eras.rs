//! What a cell makes after it has gone back.

use driftmoor_rules::*;
use game::Loss;
use wire::World;

use crate::island::*;

const TODAY: u64 = 1_800_000_000;

fn gathered_in(era: u64) -> (Island, [u64; 2]) {
    let mut island = Island::with(&[ADA]);
    island.change(|cell, _| cell.set_era(era));
    let serials = [(); 2].map(|()| island.gather(ADA, "driftwood").id.serial);
    (island, serials)
}

#[test]
fn each_era_has_numbers_of_its_own_which_are_exact_in_json() {
    let serials = [0, 1, TODAY, TODAY + 1, 8_000_000_000, u64::MAX].map(|era| gathered_in(era).1);
    assert!(serials.iter().all(|&[first, second]| second == first + 1 && second < 1 << 53));
    assert!(serials.is_sorted_by(|earlier, later| earlier[0] + 500_000 < later[0]));
}

#[test]
fn a_world_from_backups_does_not_go_on_with_the_numbers_of_an_era() {
    let (mut island, _) = gathered_in(TODAY);
    let new = World { generation: 1, ..world() };
    island.cell.salvage(&new, Loss { movables: false, chunks: &[] });
    assert_eq!(island.cell.view().serial, Cell::new(&new, island.cell.id()).view().serial);
}

#[test]
fn numbers_leap_only_to_the_first_of_a_later_era() {
    let (early, [late, _]) = (gathered_in(TODAY).0, gathered_in(TODAY + 9).1);
    let permits = |serial| {
        let item = Item { id: ItemId { cell: early.view.cell, serial }, kind: kind("driftwood") };
        let event = Event::Gathered { who: Slot(0), node: early.node("driftwood"), item };
        early.view.permits(early.cell.tick(), &event).is_ok()
    };
    let next = early.view.serial;
    assert_eq!(
        [next - 2, next - 1, next, next + 1, late, late + 1].map(permits),
        [false, false, true, false, true, false]
    );
    assert_eq!([next, next + 3, late + 3].map(|after| made_between(next, after)), [0, 3, 3].map(Some));
    assert_eq!(made_between(5, 1 << 19 | 1), Some((1 << 19) - 4));
}
