//! A replica that is behind says nothing against its cell.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use api::{Cause, Role};
use driftmoor_sim::{Sim, Verdict};
use peer::hostile;
use stage::PeerNo;
use stage::scenario::DiskFate;

use crate::telling::{Telling, secs};

#[test]
fn a_friend_whose_replicas_are_slow_to_be_confirmed_reports_no_wait_for_cells_that_save() {
    for friends in [2, 5] {
        let mut sim = Sim::story(&format!("peers.online = {friends}\nworld.cells_per_peer = 2\nworld.cell_kb = 1"));
        sim.run_for(secs(25));
        let (host, late) = (PeerNo(0), PeerNo(1));
        sim.leave(late);
        sim.run_for(secs(10));
        sim.crash(late, DiskFate::UnsyncedLost);
        let is_deaf = Arc::new(AtomicBool::new(true));
        let deaf = is_deaf.clone();
        sim.intercept(move |_, _, to, packet| {
            let is_lost = to == late && deaf.load(Ordering::Relaxed) && hostile::is_of_a_group(&packet.head);
            if is_lost { Verdict::Drop } else { Verdict::Pass }
        });
        sim.restart(late);
        for _ in 0..20 {
            sim.run_for(secs(1));
            sim.gets_through(5, host);
            let status = sim.status(late);
            assert!(status.hosted.iter().any(|it| it.role == Role::Unconfirmed), "the scene is not set");
            assert!(status.waiting.iter().all(|it| it.cause != Cause::Unknown), "{:?}", status.waiting);
        }
        is_deaf.store(false, Ordering::Relaxed);
        sim.assert_promises_kept();
    }
}
