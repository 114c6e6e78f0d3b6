//! A disk has one verdict, and that needs every guard.

use driftmoor_models::restart::verdict::{Guard, NOTHING_LOST, SOUND_STAYS_OPEN, Verdicts};
use driftmoor_models::{refute, verify};

#[test]
fn a_disk_that_a_friend_can_show_to_be_old_opens_only_its_sound_cells() {
    verify(Verdicts { without: None });
}

#[test]
fn every_kind_of_evidence_must_count_against_the_whole_disk() {
    for guard in [Guard::FetchedLogsCount, Guard::DoubtedReplicasCount, Guard::Heights, Guard::Objectors] {
        refute(guard, Verdicts { without: Some(guard) }, NOTHING_LOST);
    }
}

#[test]
fn and_none_may_count_twice() {
    refute(Guard::Shortfalls, Verdicts { without: Some(Guard::Shortfalls) }, SOUND_STAYS_OPEN);
}
