//! A scene comes with its mural, though long messages are held up.

use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use rules::limits::MAX_DATA;
use stage::PeerNo;
use wire::{Data, Lane};

use crate::telling::{Telling, busy_world, secs};

fn hold_up_long_messages(sim: &mut Sim, watcher: PeerNo) {
    sim.intercept(
        move |_, _, to, packet| {
            if to == watcher && packet.lane == Lane::Bulk { Verdict::Drop } else { Verdict::Pass }
        },
    );
}

/// A painter who coordinates its cell, and a watcher who has just been sent its view, so that nothing is sent again.
fn studio() -> (Sim, PeerNo, PeerNo) {
    let mut sim = busy_world("");
    let (_, cell, painter) = sim.guest();
    if sim.cell_of(painter) != Some(cell) {
        sim.travel(painter, cell);
    }
    let watcher = sim.peers().find(|peer| sim.cell_of(*peer) != Some(cell)).unwrap();
    sim.travel(watcher, cell);
    (sim, painter, watcher)
}

#[test]
fn a_short_mural_does_not_wait_for_long_messages() {
    let (mut sim, painter, watcher) = studio();
    hold_up_long_messages(&mut sim, watcher);
    let sketch = Data(vec![1; 100].into());
    sim.saves(painter, Action::Paint { data: sketch.clone() });
    assert_eq!(sim.look(watcher).mural, sketch);
}

#[test]
fn a_long_mural_that_comes_late_does_not_displace_the_short_one_that_was_painted_over_it() {
    let (mut sim, painter, watcher) = studio();
    hold_up_long_messages(&mut sim, watcher);
    sim.saves(painter, Action::Paint { data: Data(vec![1; MAX_DATA].into()) });
    sim.run_for(secs(1) / 2);
    let sketch = Data(vec![2; 100].into());
    sim.saves(painter, Action::Paint { data: sketch.clone() });
    sim.intercept(|_, _, _, _| Verdict::Pass);
    for _ in 0..20 {
        let asked = sim.now();
        assert_eq!(sim.look(watcher).mural, sketch);
        assert!(sim.now() - asked < secs(1) / 2, "the scene waited for its mural");
        sim.run_for(secs(1) / 5);
    }
    sim.assert_promises_kept();
}
