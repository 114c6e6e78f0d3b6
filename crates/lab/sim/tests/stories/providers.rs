//! Groups are spread over providers however they came to be, so that one going dark freezes nothing.

use driftmoor_sim::Sim;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, secs};

/// Those of `blackout`.
const PROVIDERS: &str = "network.regions = [
    { name = 'cable', share = 0.30 }, { name = 'telco', share = 0.25 }, { name = 'fibre', share = 0.20 },
    { name = 'metro', share = 0.15 }, { name = 'rural', share = 0.10 },
]";

fn provider(sim: &Sim, peer: PeerNo) -> usize {
    sim.population().traits(peer).region
}

/// Of the cells that have been born.
fn groups(sim: &mut Sim) -> Vec<Vec<PeerNo>> {
    sim.judge();
    (0..sim.population().world().cells).map(|cell| sim.voters(CellId(cell))).filter(|it| !it.is_empty()).collect()
}

/// How many groups of nine or fewer have more than three voters of one provider.
fn over_quota(sim: &mut Sim) -> usize {
    let groups = groups(sim);
    let seats = |voters: &[PeerNo], of| voters.iter().filter(|voter| provider(sim, **voter) == of).count();
    groups.iter().filter(|voters| voters.len() <= 9 && (0..5).any(|of| seats(voters, of) > 3)).count()
}

fn all_whole(sim: &mut Sim) -> bool {
    groups(sim).iter().all(|voters| voters.len() == 9 && voters.iter().all(|voter| sim.is_running(*voter)))
}

/// Returns its peers.
fn black_out(sim: &mut Sim, of: usize) -> Vec<PeerNo> {
    let dark: Vec<_> = sim.peers().filter(|peer| provider(sim, *peer) == of && sim.is_running(*peer)).collect();
    dark.iter().for_each(|peer| sim.crash(*peer, DiskFate::UnsyncedLost));
    dark
}

#[test]
fn after_an_hour_of_churn_no_provider_has_more_than_a_third_of_any_group() {
    let keys = "peers.online = 80\nworld.cells_per_peer = 2\nchurn.median_session = '30m'\nduration = '62m'";
    let mut sim = Sim::story(&format!("{keys}\n{PROVIDERS}"));
    for minute in 0..60 {
        assert_eq!(over_quota(&mut sim), 0, "after {minute} minutes");
        sim.run_for(secs(60));
    }
    let seats = groups(&mut sim).concat();
    let first = seats.iter().filter(|voter| voter.0 < 80).count();
    assert!(first < seats.len() / 2, "{first} of {} seats are still as they were seeded", seats.len());

    black_out(&mut sim, 0);
    sim.within(60, "every group is whole again", all_whole);
    // The churn ends only now, so that the audit meets no newcomer.
    let churn_ends = sim.population().scenario().settles_at();
    sim.run_for(churn_ends - sim.now());
    let report = sim.conclude();
    assert!(report.violations().is_empty() && report.figure("frozen.cells_ever") == Some(0.0), "{}", report.summary());
}

#[test]
fn a_world_that_one_peer_founded_with_a_table_is_spread_as_it_grows() {
    let keys = "peers.online = 40\nworld.start = 'founded'\nplayers.actions_per_s = 0.2";
    let mut sim = Sim::story(&format!("{keys}\n{PROVIDERS}"));
    sim.run_for(secs(60));
    assert!(groups(&mut sim).len() > 30);
    assert_eq!(over_quota(&mut sim), 0);
    sim.assert_promises_kept();
}

#[test]
fn groups_that_had_to_exceed_a_quota_are_spread_again_when_a_provider_comes_back() {
    let providers =
        "network.regions = [{ name = 'a', share = 1 }, { name = 'b', share = 1 }, { name = 'c', share = 1 }]";
    let mut sim = Sim::story(&format!("peers.online = 30\nworld.cells_per_peer = 1\n{providers}"));
    sim.run_for(secs(25));
    let dark = black_out(&mut sim, 0);
    sim.within(30, "every group is whole again", all_whole);
    assert_eq!(over_quota(&mut sim), 30);

    dark.into_iter().for_each(|peer| sim.restart(peer));
    sim.within(180, "every group is spread", |sim| all_whole(sim) && over_quota(sim) == 0);
    sim.run_for(secs(15));
    let settled = groups(&mut sim);
    sim.run_for(secs(60));
    assert_eq!(groups(&mut sim), settled, "seats go on moving");
    sim.assert_promises_kept();
}
