//! A fixed few hundred seeds, and every scenario that ever failed.

use std::ops::ControlFlow;
use std::sync::Mutex;

use driftmoor_swarm::{
    Failure, Findings, HABITS, LIARS, PATCHES, SMALL_WORLDS, THAWS, Twist, draw, on_all_cores, swarm, trial,
};
use peer::Rare;
use stage::{Overrides, Scenario};
use wire::Planted;

/// A simulation is mostly small allocations.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[test]
fn three_hundred_worlds_keep_their_promises_recover_and_between_them_reach_every_rare_path() {
    let findings = swarm(1..=300, Planted::default(), |_| ControlFlow::Continue(()));
    let failures: Vec<_> = findings.failures.iter().map(|(seed, failure)| format!("seed {seed}: {failure}")).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert_eq!(findings.never_reached(), []);
    assert!(findings.waivers.len() <= 15, "recovery was waived in {:?}", findings.waivers);
}

#[test]
fn two_hundred_small_worlds_keep_their_promises_and_recover() {
    let findings = swarm(SMALL_WORLDS..SMALL_WORLDS + 200, Planted::default(), |_| ControlFlow::Continue(()));
    let failures: Vec<_> = findings.failures.iter().map(|(seed, failure)| format!("seed {seed}: {failure}")).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(findings.waivers.len() <= 35, "recovery was waived in {:?}", findings.waivers);
}

#[test]
fn sixty_worlds_with_long_outages_keep_their_promises_and_many_thaw_a_cell() {
    let findings = swarm(THAWS..THAWS + 60, Planted::default(), |_| ControlFlow::Continue(()));
    let failures: Vec<_> = findings.failures.iter().map(|(seed, failure)| format!("seed {seed}: {failure}")).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(Rare::OF_THAWS.iter().all(|path| findings.rare.get(path) >= Some(&10)), "{:?}", findings.rare);
}

#[test]
fn worlds_with_shared_and_void_invites_overlapping_goodbyes_and_lost_disks_keep_their_promises_and_recover() {
    let seeds = (HABITS + 1..HABITS + 50).chain((HABITS..HABITS + 150).map(|seed| SMALL_WORLDS + seed));
    let findings = swarm(seeds, Planted::default(), |_| ControlFlow::Continue(()));
    let failures: Vec<_> = findings.failures.iter().map(|(seed, failure)| format!("seed {seed}: {failure}")).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(findings.waivers.len() <= 35, "recovery was waived in {:?}", findings.waivers);
}

#[test]
fn small_worlds_that_are_patched_among_their_faults_keep_their_promises_and_recover() {
    let is_patched = |seed: &u64| draw(*seed).events.iter().any(|event| event.kind == stage::scenario::Kind::Patch);
    let seeds = (SMALL_WORLDS + PATCHES..).filter(is_patched).take(20);
    let findings = swarm(seeds, Planted::default(), |_| ControlFlow::Continue(()));
    assert!(findings.failures.is_empty(), "{:?}", findings.failures);
}

#[test]
fn worlds_that_are_moderated_among_their_faults_keep_their_promises_and_agree_on_who_is_out() {
    let seeds = (1..=10).chain(SMALL_WORLDS..SMALL_WORLDS + 30).map(|seed| Twist::Moderation.on(seed));
    let findings = swarm(seeds, Planted::default(), |_| ControlFlow::Continue(()));
    assert!(findings.failures.is_empty(), "{:?}", findings.failures);
}

/// Known issue 1073. The one who vanished is back after five seconds, and both run with their disks until the twenty-second.
#[test]
#[should_panic(expected = "known issue 1073: cell 0 has no coordinator")]
fn a_pair_recovers_though_one_vanished_as_the_others_quit() {
    let scenario = draw(11_093_000_004);
    recovers(&scenario);
    let setup = stage::judging::setup(&scenario, "swarm", judge::Mode::Sim, String::new());
    let mut sim = sim::Sim::new(&scenario, setup, sim::Options::default()).unwrap();
    sim.run_for(std::time::Duration::from_secs(21));
    let role_of = |peer| {
        let hosted = sim.peer(stage::PeerNo(peer)).expect("it runs").status().hosted;
        hosted.into_iter().find(|it| it.cell == wire::CellId(0)).expect("it hosts cell 0").role
    };
    let roles = [0, 3].map(role_of);
    assert!(roles.contains(&api::Role::Coordinator), "known issue 1073: cell 0 has no coordinator, but {roles:?}");
}

/// So many large worlds and so many small ones, from the start of the range that begins at `first`.
fn first_seeds(first: u64, large: u64, small: u64) -> impl Iterator<Item = u64> {
    (1..=large).chain(SMALL_WORLDS..SMALL_WORLDS + small).map(move |seed| first + seed)
}

fn first_worlds(first: u64, large: u64, small: u64) -> Findings {
    swarm(first_seeds(first, large, small), Planted::default(), |_| ControlFlow::Continue(()))
}

#[track_caller]
fn assert_all_pass(twist: Twist, large: u64, small: u64) {
    let failures = first_worlds(twist.on(0), large, small).failures;
    assert!(failures.is_empty(), "{failures:?}");
}

/// That a few of the others stay broken is a known issue, which `needed_liars` shows.
#[test]
fn worlds_with_a_liar_keep_their_promises_and_recover_unless_it_lied_among_under_five() {
    let Findings { failures, misled, .. } = first_worlds(LIARS, 12, 30);
    let is_known = |(seed, failure): (_, &Failure)| matches!(failure, Failure::NoRecovery(_)) && misled.contains(seed);
    assert!(failures.iter().all(is_known), "{failures:?}");
    assert!(misled.range(..SMALL_WORLDS).count() <= 6, "too few are judged in full: {misled:?}");
}

#[test]
fn few_small_worlds_stay_broken_though_it_did() {
    let failures = first_worlds(LIARS, 0, 30).failures;
    assert!(failures.len() <= 6, "{failures:?}");
}

#[test]
fn voters_who_sleep_through_many_changes_play_again() {
    assert_all_pass(Twist::Sleepers, 8, 12);
}

#[test]
fn worlds_with_a_far_voter_keep_their_promises_and_play_on_after_many_megabytes() {
    assert_all_pass(Twist::FarVoter, 0, 12);
}

#[test]
fn a_player_who_is_held_up_among_faults_is_told_so() {
    recovers(&draw(37_101_148));
}

#[test]
fn every_voter_catches_up_after_more_murals_than_a_cell_can_take() {
    let scenario = draw(Twist::FarVoter.on(SMALL_WORLDS + 4));
    (0..16).for_each(|nth| recovers(&Scenario { seed: scenario.seed + nth, ..scenario.clone() }));
}

#[test]
fn worlds_of_hundreds_of_cells_recover_on_thin_lines() {
    let seeds = first_seeds(Twist::ManyCells.on(0), 0, 6);
    let failures = swarm(seeds, Planted::default(), |_| ControlFlow::Continue(())).failures;
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn so_do_those_whose_friends_quit_together_on_uneven_lines() {
    assert_all_pass(Twist::Goodbyes, 0, 4);
}

/// That some leave actions without a definite answer is a known issue, which `busy_cells` shows.
#[test]
fn busy_cells_on_thin_lines_keep_their_promises_and_recover() {
    let failures = first_worlds(Twist::BusyCell.on(0), 0, 14).failures;
    assert!(failures.values().all(|it| matches!(it, Failure::Collapse(_))) && failures.len() <= 7, "{failures:?}");
}

#[test]
fn racing_orders_and_rulings_hold_as_their_signers_were_told() {
    assert_all_pass(Twist::Races, 4, 30);
}

#[test]
fn worlds_under_earlier_rules_keep_their_promises_and_recover_whenever_they_are_switched() {
    assert_all_pass(Twist::EarlierRules, 6, 30);
}

#[test]
fn a_successor_that_is_founded_without_some_friends_lacks_only_what_its_founder_is_told() {
    assert_all_pass(Twist::Successors, 0, 30);
}

#[test]
fn a_backup_among_faults_has_nothing_twice_and_all_that_was_saved_if_it_is_whole() {
    assert_all_pass(Twist::Backups, 0, 30);
}

#[test]
fn rushes_among_strangers_keep_the_promises() {
    assert_all_pass(Twist::Rush, 2, 0);
}

#[test]
fn rules_that_panic_at_some_peers_lose_nothing_even_while_cells_thaw() {
    let seeds = (SMALL_WORLDS..SMALL_WORLDS + 20).chain(THAWS..THAWS + 4).map(|seed| Twist::Panics.on(seed));
    let failures = swarm(seeds, Planted::default(), |_| ControlFlow::Continue(())).failures;
    assert!(failures.is_empty(), "{failures:?}");
}

/// Bug 800.
#[test]
#[cfg(debug_assertions)]
fn a_group_changes_again_once_its_halted_voters_are_back_under_the_same_coordinator() {
    recovers(&draw(Twist::BusyCuts.on(SMALL_WORLDS + 83_000_114)));
}

#[test]
fn a_backup_is_one_state_though_friends_quit_or_reboot_during_it() {
    assert_all_pass(Twist::BusyCuts, 2, 20);
}

#[test]
fn every_scenario_that_once_failed_passes() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/failed")).unwrap();
    let failures = Mutex::new(Vec::new());
    on_all_cores(files.map(|file| file.unwrap().path()), |path| {
        let scenario = Scenario::parse(&std::fs::read_to_string(&path).unwrap(), Overrides::default()).unwrap();
        let failure = trial(&scenario, Planted::default()).failure;
        failures.lock().unwrap().extend(failure.map(|failure| format!("{}: {failure}", path.display())));
        ControlFlow::Continue(())
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn many_newcomers_get_in_by_the_dht_in_good_time() {
    let seed = 2_400_297;
    if let Some(failure) = swarm(seed..=seed, Planted::default(), |_| ControlFlow::Continue(())).failures.get(&seed) {
        panic!("{failure}");
    }
}

/// The stories in the simulator's tests show that the checker catches each bug. These it must come upon by itself.
#[test]
#[cfg(debug_assertions)]
fn the_swarm_finds_planted_bugs() {
    use wire::Bug;

    let bugs = [Bug::AckBeforeMajority, Bug::SkipFsync, Bug::AbortAfterDeparture, Bug::ForgetActionsAtBorder];
    for (bug, first) in bugs.map(|bug| (bug, 1)).into_iter().chain([(Bug::ThawFromMinority, THAWS)]) {
        let caught = |failure: &Failure| matches!(failure, Failure::Violation(_));
        let findings = swarm(first..first + 60, Planted::with(bug), |findings| {
            if findings.failures.values().any(caught) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        assert!(findings.failures.values().any(caught), "{bug:?} went unnoticed");
    }
}

/// Neither can show in a plain seed.
#[test]
#[cfg(debug_assertions)]
fn its_twists_find_bugs_planted_in_halts_and_cuts() {
    use wire::Bug;

    let is_a_loss = |failure: &Failure| match failure {
        Failure::NoRecovery(why) => why.contains("has only 0 voters that run with its data"),
        other => matches!(other, Failure::Violation(_)),
    };
    for (bug, first) in [
        (Bug::EraseHaltedLog, Twist::Panics.on(SMALL_WORLDS)),
        (Bug::IgnoreCutOfImports, Twist::BusyCuts.on(SMALL_WORLDS)),
    ] {
        let is_caught = |findings: &Findings| findings.failures.values().any(is_a_loss);
        let findings = swarm(first..first + 30, Planted::with(bug), |findings| {
            if is_caught(findings) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        assert!(is_caught(&findings), "{bug:?} went unnoticed: {:?}", findings.failures);
    }
}

fn recovers(scenario: &Scenario) {
    if let Some(failure) = trial(scenario, Planted::default()).failure {
        panic!("{failure}");
    }
}

/// Bugs 278 and 279. The first has a way in through peers that were turned away, and the second has none but the DHT.
#[test]
fn newcomers_get_in_and_fill_the_seats_of_a_world_behind_routers() {
    recovers(&Scenario { seed: 2_000_685, ..draw(2_000_684) });
    recovers(&draw(THAWS + 2_200_012));
}

#[test]
fn a_lone_voter_whose_disk_is_set_back_just_after_it_recruited_another_takes_its_seat_back() {
    recovers(&draw(2_000_684));
}

/// Bug 293. Its faults take every open peer for good, and whichever majorities lay on the peers that they scatter. That the
/// want of an open peer excuses no cell is shown by `open_peer::tests`, and the transfer by a story in `transfers`.
#[test]
fn a_transfer_to_a_cell_whose_voters_cannot_meet_ends_once_an_open_peer_is_back() {
    let seed = THAWS + 3_100_272;
    let findings = swarm(seed..=seed, Planted::default(), |_| ControlFlow::Continue(()));
    assert!(findings.failures.is_empty() && findings.lacked_an_open_peer.contains(&seed), "{findings:?}");
}

#[test]
fn one_of_a_pair_whose_disk_is_known_to_be_a_copy_may_wait_for_its_owner() {
    recovers(&draw(SMALL_WORLDS + 70_005_954));
}

#[test]
fn a_group_that_sheds_its_cut_off_voters_as_two_more_end_their_goodbyes_goes_on() {
    recovers(&draw(THAWS + 910_286));
}

#[test]
fn each_of_twenty_members_hears_of_a_successor_within_half_a_minute() {
    recovers(&draw(THAWS + 910_496));
}

#[test]
fn a_rebooted_voter_behind_a_router_is_confirmed_before_anybody_audits_its_cell() {
    recovers(&draw(910_473));
}

/// Its faults take every open peer for good, and leave a player behind a symmetric router.
#[test]
fn a_player_who_can_reach_nobody_plays_once_an_open_peer_is_back() {
    recovers(&draw(THAWS + 910_436));
}
