//! An action that has an outcome needs no room.

use api::Request;
use peer::Limits;
use rules::Action;
use wire::{ActionId, Data};

use crate::requests::{outcomes, world};
use crate::telling::{is_saved, secs};

#[test]
fn the_retry_of_a_saved_mural_gets_its_outcome_though_no_host_has_room_for_another() {
    let mut sim = world();
    let paint =
        |id: u8, retry| Request::act(ActionId(id.into()), Action::Paint { data: Data(vec![id; 16_000].into()) }, retry);
    let first = outcomes(&mut sim, 3, [paint(1, false)]);
    assert!(is_saved(first[0]), "{first:?}");
    sim.peers().for_each(|host| sim.limit(host, Limits { disk: Some(100), upload_kbit: None }));
    sim.run_for(secs(10));
    assert!(!is_saved(outcomes(&mut sim, 12, [paint(2, false)])[0]));
    assert_eq!(outcomes(&mut sim, 12, [paint(1, true)]), first);
}
