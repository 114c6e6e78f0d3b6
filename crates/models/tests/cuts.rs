//! Cuts hold, and need every one of their guards.

use driftmoor_models::cuts::{Cuts, Export, FRESH, Guard, ONCE};
use driftmoor_models::{refute, verify};

#[test]
fn a_backup_has_an_avatar_once_however_it_crosses() {
    verify(Cuts { crossings: 3, backups: 1, has_a_frozen_cell: false, without: None });
}

#[test]
fn so_have_two_backups_at_once() {
    verify(Cuts { crossings: 2, backups: 2, has_a_frozen_cell: false, without: None });
}

#[test]
fn and_one_with_a_frozen_cells_copy_that_fits() {
    verify(Cuts { crossings: 2, backups: 1, has_a_frozen_cell: true, without: None });
}

#[test]
fn without_any_one_guard_a_promise_breaks() {
    let numbered = [Export::Deliver, Export::Delivered, Export::Moved, Export::Noted].map(Guard::Numbered);
    for guard in numbered.into_iter().chain([Guard::CutFirst, Guard::Logged, Guard::FollowNames, Guard::CheckFit]) {
        let has_a_frozen_cell = guard == Guard::CheckFit;
        refute(guard, Cuts { crossings: 2, backups: 1, has_a_frozen_cell, without: Some(guard) }, ONCE);
    }
    let without = Some(Guard::RootFirst);
    refute(Guard::RootFirst, Cuts { crossings: 0, backups: 2, has_a_frozen_cell: false, without }, FRESH);
}
