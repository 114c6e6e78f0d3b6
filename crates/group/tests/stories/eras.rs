//! A loss has been accepted, and somebody still has the end that was given up. No era may ever hold two histories.

use std::collections::BTreeMap;
use std::time::Duration;

use driftmoor_group::{Change, Doubt, Era, Group, OwnersWord, Position};

use crate::crew::{Crew, Disk, name, seat};

const A_WHILE: Duration = Duration::from_secs(60);
const STARTS: [fn(&mut Crew, &str); 2] = [Crew::restart, Crew::reboot];
const SEEDS: u64 = 600;

/// Starts a peer from a disk that is known to be old.
fn put_back(crew: &mut Crew, name: char, disk: Disk) {
    crew.crash(&name.to_string());
    let (now, rng, home) = (crew.now, crew.rng.fork(), crew.home(name));
    (home.disk, home.marked) = (disk, false);
    let mut group = Group::resume(now, home.stored().unwrap(), false, rng, Default::default());
    group.doubt_disk(Doubt::Outdated);
    (home.running, home.group) = (true, Some(group));
    crew.notice();
}

fn accept_at(crew: &mut Crew, name: char, second: u64) -> bool {
    let date = Duration::from_secs(1_800_000_000 + second);
    crew.with_group(name, |group| group.take_owners_word(OwnersWord::AcceptLoss { date }))
}

fn era(crew: &Crew, name: char) -> Era {
    crew.group(name).era()
}

/// Those who are `restored` go back to when all were voters. The others have the lost end, in which `voters` were left.
fn lose_an_end(all: &str, restored: &str, voters: &str) -> Crew {
    let mut crew = Crew::of(all);
    crew.deceived = true;
    let backups = Vec::from_iter(restored.chars().map(|name| (name, crew.backup(name))));
    let keeper = voters.chars().last().unwrap();
    crew.hand_over('A', keeper);
    crew.coordinator_among(&keeper.to_string());
    all.chars().filter(|it| !voters.contains(*it)).for_each(|it| crew.change(keeper, Change::Demote(seat(it))));
    crew.save(voters, "given up");
    crew.rest();
    crew.crash(all);
    crew.history.clear();
    backups.into_iter().for_each(|(name, disk)| put_back(&mut crew, name, disk));
    crew.run_for(Duration::from_secs(5));
    crew
}

/// Their entries are sure to outnumber those of the lost end.
fn go_on(crew: &mut Crew, names: &str) {
    for entry in 0..20 {
        // The crew keeps only one history.
        crew.history.clear();
        crew.save(names, &format!("we go on {entry} {:?}", crew.now));
    }
    crew.run_for(Duration::from_secs(3));
}

#[test]
fn a_lost_end_that_counts_the_candidate_as_a_voter_takes_no_era_from_its_canvass() {
    for (all, restored, voters, holders) in [("ABCDEFG", "ABCDE", "AFG", "FG"), ("ABCDEFG", "ABCDE", "ABEFG", "FG")] {
        let mut crew = lose_an_end(all, restored, voters);
        crew.hold(|letter| letter.is("Canvass"));
        restored.chars().for_each(|name| _ = accept_at(&mut crew, name, 0));
        crew.until("A stands", |crew| crew.held.iter().any(|it| it.from == 'A'));
        // They can hear the candidate, and only after it has won its trial.
        crew.hold(|letter| "FG".contains(letter.to) && letter.from <= 'E' || letter.to <= 'E' && letter.from > 'E');
        crew.restart(holders);
        crew.run_for(Duration::from_secs(5));
        go_on(&mut crew, restored);
        crew.release().into_iter().filter(|it| it.is("Canvass")).for_each(|it| crew.deliver(it));
        crew.run_for(A_WHILE);
        holders.chars().for_each(|name| assert_eq!(Era::of(crew.group(name).epoch()), Era(0), "{voters}"));
        go_on(&mut crew, restored);
    }
}

/// D has accepted the loss too, but misses the election, and then meets only the lost end.
#[test]
fn a_voter_that_missed_the_election_carries_the_era_into_no_lost_end() {
    for (voters, start) in ["E", "DE", "ADE"].into_iter().flat_map(|it| STARTS.map(|start| (it, start))) {
        let mut crew = lose_an_end("ABCDE", "ABCD", voters);
        crew.hold(|letter| letter.to == 'D' && (letter.is("Append") || letter.is("Install")));
        "ABCD".chars().for_each(|name| _ = accept_at(&mut crew, name, 0));
        go_on(&mut crew, "ABC");
        let went_on = era(&crew, 'A');
        assert_eq!((Era::of(crew.group('D').epoch()), era(&crew, 'D')), (went_on, Era(0)));
        crew.crash("ABCD");
        crew.release();
        crew.restart("E");
        start(&mut crew, "D");
        crew.run_for(A_WHILE);
        assert_eq!(era(&crew, 'E'), Era(0), "{voters}");
        crew.restart("ABC");
        go_on(&mut crew, "ABC");
        assert_eq!(era(&crew, 'A'), went_on);
    }
}

#[test]
fn a_loss_that_elected_nobody_gives_way_to_the_end_that_is_found() {
    for (voters, start) in ["ABCDE", "ABE", "E"].into_iter().flat_map(|it| STARTS.map(|start| (it, start))) {
        let mut crew = lose_an_end("ABCDE", "ABCD", voters);
        crew.crash("CD");
        "AB".chars().for_each(|name| assert!(accept_at(&mut crew, name, 0)));
        crew.run_for(A_WHILE);
        // A bare majority would wait for one more after a reboot.
        if voters == "ABCDE" {
            crew.restart("E")
        } else {
            start(&mut crew, "E")
        }
        crew.run_for(A_WHILE);
        // Their word was for other voters than these, so they need it once more.
        if voters == "ABE" {
            assert_eq!(crew.group('A').doubt(), Some(Doubt::Outdated));
            assert!(accept_at(&mut crew, 'A', 200));
        }
        crew.assert_agreed("ABE");
        assert!(crew.forks.is_empty(), "{voters}");
        assert_eq!(crew.group('A').position(), crew.group('E').position());
    }
}

#[test]
fn a_voter_that_was_away_with_nothing_of_the_lost_end_helps_to_elect_in_the_new_era() {
    let mut crew = Crew::of("ABCDE");
    crew.crash("E");
    let backups = "ABCD".chars().map(|name| (name, crew.backup(name))).collect::<Vec<_>>();
    crew.crash("ABCD");
    backups.into_iter().for_each(|(name, disk)| put_back(&mut crew, name, disk));
    crew.run_for(Duration::from_secs(5));
    "ABCD".chars().for_each(|name| _ = accept_at(&mut crew, name, 0));
    go_on(&mut crew, "ABCD");
    crew.crash("AB");
    crew.restart("E");
    crew.assert_agreed("CDE");
    assert!(era(&crew, 'E') > Era(0));
}

#[test]
fn owners_who_accept_a_loss_in_the_same_second_begin_an_era_of_about_that_date() {
    for seed in 0..20 {
        let mut crew = Crew::seeded("A", seed);
        let yesterday = crew.backup('A');
        put_back(&mut crew, 'A', yesterday);
        crew.with_group('A', |group| group.hear_of_era(Era(1_800_000_001)));
        assert!(accept_at(&mut crew, 'A', 0));
        crew.assert_agreed("A");
        assert!((1_800_000_002..1_800_000_005).contains(&era(&crew, 'A').0), "{:?}", era(&crew, 'A'));
    }
}

/// Every place that a replica has committed, by era.
#[derive(Default)]
struct Histories {
    eras: BTreeMap<Era, Vec<Position>>,
    last: BTreeMap<char, Position>,
}

impl Histories {
    fn check(&mut self, crew: &Crew) {
        for (&name, group) in crew.homes.iter().filter_map(|(name, home)| Some((name, home.group.as_ref()?))) {
            let position = group.position();
            let last = self.last.insert(name, position);
            if last == Some(position) {
                continue;
            }
            assert!(last.is_none_or(|last| !group.contradicts(&last)), "{name} has changed its history");
            // A new era may commit what the lost end had dropped.
            if Era::of(position.epoch) < group.era() {
                continue;
            }
            let known = self.eras.entry(Era::of(position.epoch)).or_default();
            let is_other =
                |it: &Position| it.index <= position.index && group.contradicts(it) || it.contradicts(&position);
            assert!(!known.iter().any(is_other), "{name} has a second history in the era of {position:?}");
            known.push(position);
        }
    }
}

fn move_a_vote(crew: &mut Crew, keeper: char, peer: char) {
    let group = crew.group(keeper);
    let change = match group.roster().members.iter().find(|member| name(member.contact.id) == peer) {
        Some(member) if member.voter && peer != keeper => Change::Demote(member.id),
        Some(member) if !member.voter && group.keeps_up(crew.now, member.id) => Change::Promote(member.id),
        _ => Change::Settle,
    };
    crew.with_group(keeper, |group| group.change(change));
}

/// Once all are back, one more word is enough. Only their peers can set aside the replicas of another history.
fn assert_recovers(crew: &mut Crew, all: &str) {
    crew.loss = 0.0;
    crew.release();
    crew.heal();
    crew.restart(&String::from_iter(all.chars().filter(|it| !crew.homes[it].running)));
    crew.run_for(A_WHILE);
    all.chars().for_each(|name| _ = accept_at(crew, name, 1_000_000));
    crew.run_for(A_WHILE);
    assert!(!crew.forks.is_empty() || all.chars().any(|name| crew.group(name).is_established()), "it is frozen");
}

/// Returns how many eras have saved something.
fn run(seed: u64) -> usize {
    let all = &"ABCDEFG"[..[2, 3, 4, 5, 5, 5, 6, 7, 7][seed as usize % 9]];
    let (mut crew, peers) = (Crew::seeded(all, seed), Vec::from_iter(all.chars()));
    (crew.deceived, crew.loss) = (true, crew.rng.f64() * 0.2);
    crew.jitter = Duration::from_millis(crew.rng.u64(1..400));
    let mut backups = BTreeMap::from_iter(all.chars().map(|name| (name, crew.backup(name))));
    let mut histories = Histories::default();
    for deed in 0..200 {
        let peer = crew.rng.choice(peers.iter().copied()).unwrap();
        let coordinators = Vec::from_iter(all.chars().filter(|it| crew.group_of(*it).is_some_and(Group::is_open)));
        let is_running = crew.homes[&peer].running;
        match (crew.rng.u8(..20), crew.rng.choice(coordinators)) {
            _ if deed % 70 == 30 => {
                crew.crash(all);
                let spared = [peer, crew.rng.choice(peers.iter().copied()).unwrap()];
                for name in all.chars().filter(|it| !spared[..1 + all.len() / 6].contains(it)) {
                    put_back(&mut crew, name, backups[&name].clone());
                    histories.last.remove(&name);
                }
                crew.heal();
                crew.run_for(Duration::from_secs(3));
                // Somebody misses the election.
                let late = crew.rng.choice(peers.iter().copied()).unwrap();
                crew.hold(move |letter| letter.to == late && letter.message.has_log());
                for name in all.chars() {
                    if crew.homes[&name].running && crew.rng.u8(..4) > 0 {
                        accept_at(&mut crew, name, 1000 * deed);
                    }
                }
            }
            _ if deed % 70 == 45 => {
                crew.crash(all);
                crew.release();
            }
            (0..3, Some(coordinator)) => _ = crew.propose(coordinator, &format!("deed {deed}")),
            (3..10, Some(coordinator)) => move_a_vote(&mut crew, coordinator, peer),
            (10, Some(coordinator)) if is_running => crew.hand_over(coordinator, peer),
            (0..9, None) if is_running => _ = accept_at(&mut crew, peer, 1000 * deed),
            (11, _) if is_running => crew.checkpoint(peer, deed % 3),
            (12, _) => crew.crash(&peer.to_string()),
            (13, _) => {
                let side: String = all.chars().filter(|_| crew.rng.bool()).collect();
                crew.split(&side);
            }
            (14, _) => crew.heal(),
            (15, _) if crew.rng.u8(..4) == 0 => _ = backups.insert(peer, crew.backup(peer)),
            (_, _) if !is_running && crew.rng.bool() => crew.restart(&peer.to_string()),
            (_, _) if !is_running => crew.reboot(&peer.to_string()),
            _ => {}
        }
        let end = crew.now + Duration::from_secs(3).mul_f64(crew.rng.f64().powi(4));
        while crew.step(end) {
            histories.check(&crew);
        }
        crew.now = end;
        // A crash loses what was not yet written.
        histories.last.retain(|name, _| crew.group_of(*name).is_some());
    }
    assert_recovers(&mut crew, all);
    histories.eras.len()
}

#[test]
fn each_era_has_one_history_whoever_accepts_a_loss_and_whoever_returns() {
    let runs = Vec::from_iter((0..SEEDS).map(|seed| (seed, std::panic::catch_unwind(|| run(seed)).ok())));
    let failed = Vec::from_iter(runs.iter().filter(|(_, eras)| eras.is_none()).map(|&(seed, _)| seed));
    assert_eq!(failed, [0; 0], "these seeds failed");
    assert!(runs.iter().filter(|(_, eras)| *eras > Some(1)).count() > runs.len() / 2, "too few losses were accepted");
}
