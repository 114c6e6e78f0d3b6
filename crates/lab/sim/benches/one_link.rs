//! Players come by one and the same invite, and leave once they are admitted. Nothing may get slower as they add up.
//!
//! `cargo bench -p driftmoor-sim --bench one_link [-- PLAYERS]`

use std::time::Duration;

use api::{Admission, InviteOptions, Reply, Request};
use driftmoor_sim::Sim;
use stage::FOUNDER;
use wire::Invite;

const GAP: Duration = Duration::from_millis(60);
const ROWS: usize = 10;

fn invite(sim: &mut Sim, uses: Option<u32>) -> Invite {
    match sim.ask(FOUNDER, |tag| Request::Invite { tag, options: InviteOptions { uses, ..Default::default() } }) {
        Reply::Invite { invite, .. } => invite.parse().expect("a peer writes what can be read"),
        other => panic!("the founder cannot invite: {other:?}"),
    }
}

fn main() {
    let players = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(50_000);
    let mut sim = Sim::story("peers.online = 200\nworld.cells_per_peer = 1\nworld.cell_kb = 10");
    sim.run_for(Duration::from_secs(5));
    let link = invite(&mut sim, None);
    let (mut started, mut admitted, mut applying, mut waits) = (0, 0, Vec::new(), Vec::new());
    println!("admitted  wait p50  wait p99");
    while admitted < players {
        if started < players {
            applying.push((sim.join_with(link.clone()), sim.now()));
            started += 1;
        }
        sim.run_for(GAP);
        let answered = applying.extract_if(.., |(peer, _)| !matches!(sim.admission(*peer), Admission::Applying { .. }));
        for (peer, since) in Vec::from_iter(answered) {
            assert_eq!(sim.admission(peer), Admission::Admitted, "after {admitted}");
            sim.leave(peer);
            waits.push((sim.now() - since).as_millis());
            admitted += 1;
            if waits.len() * ROWS >= players {
                waits.sort_unstable();
                println!("{admitted:8} {:6} ms {:6} ms", waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
                waits.clear();
            }
        }
    }
    invite(&mut sim, Some(1));
    println!("All {admitted} were admitted, and the founder can still invite.");
}
