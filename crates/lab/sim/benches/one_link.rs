//! Players come by one and the same invite, and leave once they are admitted. Nothing may get slower as they add up.
//!
//! `cargo bench -p driftmoor-sim --bench one_link [-- PLAYERS]`

use std::time::Duration;

use api::{Admission, InviteOptions, Reply, Request};
use driftmoor_sim::{Options, Sim};
use stage::{FOUNDER, GRACE, Order, Overrides, Scenario, judging};
use wire::Invite;

const GAP: Duration = Duration::from_millis(50);
const WORLD: &str = "duration = '24h'
peers.online = 100
world = { cells_per_peer = 2, cell_kb = 20 }
churn.median_session = 'never'
players.actions_per_s = 0";
const ROWS: usize = 10;

fn invite(sim: &mut Sim, uses: Option<u32>) -> Invite {
    match sim.ask(FOUNDER, |tag| Request::Invite { tag, options: InviteOptions { uses, ..Default::default() } }) {
        Reply::Invite { invite, .. } => invite.parse().expect("a peer writes what can be read"),
        other => panic!("the founder cannot invite: {other:?}"),
    }
}

fn main() {
    let players = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(50_000);
    let scenario = Scenario::default().with(WORLD, Overrides::default()).expect("these are a scenario's keys");
    let setup = judging::setup(&scenario, "one link", judge::Mode::Sim, String::new());
    let options = Options { model_quic: Some(true), scripted: true, ..Options::default() };
    let mut sim = Sim::new(&scenario, setup, options).expect("nothing is recorded");
    sim.run_for(Duration::from_secs(5));
    let link = invite(&mut sim, None);
    let (mut started, mut admitted, mut applying, mut waits) = (0, 0, Vec::new(), Vec::new());
    let mut leaving = Vec::new();
    println!("admitted  wait p50  wait p99");
    while admitted < players {
        if started < players {
            applying.push((sim.join_with(link.clone()), sim.now()));
            started += 1;
        }
        sim.run_for(GAP);
        let now = sim.now();
        leaving.extract_if(.., |(_, until)| now >= *until).for_each(|(peer, _)| sim.obey(Order::Vanish(peer)));
        let answered = applying.extract_if(.., |(peer, _)| !matches!(sim.admission(*peer), Admission::Applying { .. }));
        for (peer, since) in Vec::from_iter(answered) {
            assert_eq!(sim.admission(peer), Admission::Admitted, "after {admitted}");
            sim.obey(Order::Terminate(peer));
            leaving.push((peer, sim.now() + GRACE));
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
