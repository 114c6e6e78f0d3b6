//! Expected failures, for docs/KNOWN-ISSUES.md. Each turns red once its issue is mended.

use driftmoor_rules::*;
use wire::encode;

use crate::homesteads::homestead;
use crate::island::*;
use crate::patches::read;

#[test]
#[should_panic(expected = "known issue 429: finished bricks are unfinished again")]
fn what_a_kiln_has_finished_outlasts_a_patch_that_slows_it() {
    let mut island = homestead();
    let kiln = raise(&mut island, "kiln");
    for stone in island.gather_many(ADA, "floatstone", 3) {
        island.act(ADA, Action::Put { chest: kiln, item: stone.id }).unwrap();
    }
    island.wait(1000);
    let harvests_after = |edit| {
        let (mut cell, out): (Box<dyn game::Cell>, _) = (Box::new(island.cell.clone()), &mut game::Effects::default());
        cell.set_tables(&read(&[], &[edit]).unwrap().encoded, out);
        (0..3).filter(|_| cell.act(ADA, &encode(&Action::Harvest { building: kiln }), out).is_ok()).count()
    };
    assert_eq!(harvests_after(("Mortar holds", "Glue holds")), 3);
    let slower = ("every = 300, from = { brick", "every = 3000, from = { brick");
    assert_eq!(harvests_after(slower), 3, "known issue 429: finished bricks are unfinished again");
}

#[test]
#[should_panic(expected = "known issue 438: the earlier numbers are refused")]
fn a_slip_in_what_a_stage_wants_can_be_undone() {
    let slip = read(&[], &[("sunstone = 400", "sunstone = 40000")]).unwrap();
    read(&slip.encoded, &[]).expect("known issue 438: the earlier numbers are refused");
}
