//! A folder's serial needs every guard.

use driftmoor_models::restart::serials::{Guard, NOTHING_LOST, SOUND_OPENS, Serials};
use driftmoor_models::{refute, verify};

#[test]
fn a_serial_stops_an_old_disk_and_no_sound_one() {
    verify(Serials { without: None });
}

#[test]
fn neither_the_folder_nor_the_witness_may_move_past_the_evidence_unheard() {
    for guard in [Guard::Hold, Guard::KeptEvidence] {
        refute(guard, Serials { without: Some(guard) }, NOTHING_LOST);
    }
}

#[test]
fn a_stand_in_a_confirmed_restore_a_lost_write_or_a_tried_backup_must_not_count() {
    for guard in [Guard::FolderIds, Guard::Dates, Guard::FollowedWrites, Guard::NewId] {
        refute(guard, Serials { without: Some(guard) }, SOUND_OPENS);
    }
}
