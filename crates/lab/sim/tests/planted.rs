//! The checker can fail. Each story is told twice: it keeps every promise, and with its bug planted it is caught.
//! The stories at the end plant what the peers must notice by themselves.
#![cfg(debug_assertions)]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use api::{Outcome, Reply, Request, Trouble, Wait};
use driftmoor_sim::{Sim, Verdict};
use judge::Kind;
use rules::Action;
use stage::PeerNo;
use stage::scenario::{Direction, DiskFate};
use wire::{Bug, CellId, Planted};

/// Five voters, so that none is ever shed, and all their players in the only cell.
const ONE_CELL: &str = "peers.online = 5\nworld.cells_per_peer = 0.2";
const ONE_CROWD: &str = "peers.online = 40\nworld.cells_per_peer = 0.02";
const TWO_CELLS: &str = "peers.online = 5\nworld.cells_per_peer = 0.4";
const CELL: CellId = CellId(0);

fn seconds(n: u64) -> Duration {
    Duration::from_secs(n)
}

fn is_caught(bug: Bug, as_one_of: &[Kind], world: &str, story: fn(&mut Sim)) {
    are_caught(Planted::with(bug), as_one_of, world, story);
}

/// The voters' words keep this bug from the players, so it does its harm only without them.
fn is_caught_without_words(bug: Bug, as_one_of: &[Kind], world: &str, story: fn(&mut Sim)) {
    are_caught(Planted::with(bug).and(Bug::NeedNoWords), as_one_of, world, story);

    let mut guarded = Sim::story_with(world, Planted::with(bug));
    story(&mut guarded);
    let kinds = kinds(guarded);
    assert!(kinds.iter().all(|&kind| kind == Kind::Diverged), "in spite of the words: {kinds:?}");
}

fn are_caught(bugs: Planted, as_one_of: &[Kind], world: &str, story: fn(&mut Sim)) {
    let mut sound = Sim::story(world);
    story(&mut sound);
    sound.assert_promises_kept();

    let mut buggy = Sim::story_with(world, bugs);
    story(&mut buggy);
    let report = buggy.conclude();
    assert!(report.violations().iter().any(|violation| as_one_of.contains(&violation.kind)), "{}", report.summary());
}

/// The coordinator first.
fn cast(sim: &mut Sim) -> [PeerNo; 5] {
    sim.run_for(seconds(10));
    let coordinator = sim.coordinator(CELL).unwrap();
    let mut peers: Vec<_> = sim.peers().collect();
    peers.sort_by_key(|peer| *peer != coordinator);
    peers.try_into().unwrap()
}

fn say(text: &str) -> Action {
    Action::Say { text: text.into() }
}

fn say_until_saved(sim: &mut Sim, peer: PeerNo, text: &str) {
    assert!((0..10).any(|_| matches!(sim.say(peer, text), Outcome::Saved { .. })), "{peer} cannot save anything");
}

#[test]
fn acknowledging_before_a_majority_is_caught() {
    is_caught_without_words(Bug::AckBeforeMajority, &[Kind::MinorityWrite, Kind::LostAck], ONE_CELL, |sim| {
        let [coordinator, other, ..] = cast(sim);
        let cut = sim.partition(&[coordinator], Direction::Both);
        sim.run_for(Duration::from_millis(200));
        sim.send(coordinator, say("alone"));
        say_until_saved(sim, other, "meanwhile");
        sim.mend(cut);
    });
}

#[test]
fn showing_a_draft_before_a_majority_is_caught() {
    is_caught_without_words(Bug::ShowBeforeMajority, &[Kind::MinorityWrite, Kind::LostAck], ONE_CELL, |sim| {
        let [coordinator, watcher, other, ..] = cast(sim);
        let cut = sim.partition(&[coordinator, watcher], Direction::Both);
        sim.run_for(Duration::from_millis(200));
        sim.send(watcher, say("two of five"));
        say_until_saved(sim, other, "meanwhile");
        sim.mend(cut);
    });
}

/// A watcher's route forgets the voters who say that they have lost the cell.
#[test]
fn the_voters_who_are_left_do_not_pass_for_a_majority() {
    let mut sim = Sim::story(ONE_CELL);
    let [_, watcher, wiped @ ..] = cast(&mut sim);
    say_until_saved(&mut sim, watcher, "five of five");
    wiped.into_iter().for_each(|peer| sim.crash(peer, DiskFate::Empty));
    wiped.into_iter().for_each(|peer| sim.restart(peer));
    let say_and_wait = |_| {
        let id = sim.send(watcher, say("two of five"));
        sim.run_for(Duration::from_millis(400));
        id
    };
    for id in Vec::from_iter((0..10).map(say_and_wait)) {
        assert!(!matches!(sim.outcome(watcher, id), Some(Outcome::Saved { .. })));
    }
}

#[test]
fn skipping_the_fsync_is_caught() {
    is_caught(Bug::SkipFsync, &[Kind::LostAck, Kind::ForkedHistory], ONE_CELL, |sim| {
        let everyone = cast(sim);
        everyone.iter().for_each(|peer| sim.condition(*peer, |disk| disk.fsync = Duration::from_millis(400)));
        say_until_saved(sim, everyone[1], "before the power cut");
        for peer in everyone {
            sim.crash(peer, DiskFate::UnsyncedLost);
            sim.condition(peer, |_| {});
        }
        everyone.iter().for_each(|peer| sim.restart(*peer));
        sim.run_for(seconds(10));
        say_until_saved(sim, everyone[2], "after it");
    });
}

/// The others elect a successor and go on, while the coordinator hears nothing and hardly feels time pass.
fn depose_unawares(sim: &mut Sim) -> (PeerNo, PeerNo) {
    let [deposed, other, ..] = cast(sim);
    sim.condition(deposed, |clock| clock.clock_rate = 0.001);
    sim.intercept(move |_, from, to, _| if [from, to].contains(&deposed) { Verdict::Drop } else { Verdict::Pass });
    say_until_saved(sim, other, "under new rule");
    (deposed, sim.coordinator(CELL).unwrap())
}

fn restore(sim: &mut Sim, deposed: PeerNo) {
    sim.run_for(seconds(1));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.condition(deposed, |_| {});
}

#[test]
fn accepting_a_deposed_coordinator_is_caught() {
    is_caught_without_words(Bug::AcceptDeposedCoordinator, &[Kind::ForkedHistory, Kind::LostAck], ONE_CELL, |sim| {
        let (deposed, successor) = depose_unawares(sim);
        // The others may have given up their sessions with it. While those open again, nothing may tell it of the new epoch.
        let speaks_at = sim.now() + seconds(2);
        sim.intercept(move |now, from, to, packet| {
            let would_tell = from == successor || now < speaks_at && peer::hostile::is_of_a_group(&packet.head);
            if to == deposed && would_tell { Verdict::Drop } else { Verdict::Pass }
        });
        sim.run_for(seconds(2));
        sim.send(deposed, say("under the old rule"));
        restore(sim, deposed);
    });
}

#[test]
fn serving_a_lagging_view_is_caught() {
    is_caught(Bug::ServeLaggingView, &[Kind::UnmarkedStale], ONE_CELL, |sim| {
        let (deposed, _) = depose_unawares(sim);
        sim.request(deposed, Request::Look { tag: 1000 });
        restore(sim, deposed);
    });
}

/// Three voters save a line. One of them forgets it and joins the two who never knew, while the others are down.
fn change_sides(sim: &mut Sim, disk: DiskFate) {
    let [coordinator, witness, forgetful, left, behind] = cast(sim);
    let cut = sim.partition(&[left, behind], Direction::Both);
    sim.back_up(forgetful);
    say_until_saved(sim, coordinator, "the first history");
    sim.crash(forgetful, disk);
    sim.crash(coordinator, DiskFate::Kept);
    sim.crash(witness, DiskFate::Kept);
    sim.mend(cut);
    sim.restart(forgetful);
    sim.run_for(seconds(20));
    sim.say(left, "a second history");
    sim.restart(coordinator);
    sim.restart(witness);
}

#[test]
fn voting_from_an_empty_disk_is_caught() {
    let kinds = [Kind::ForkedHistory, Kind::LostAck, Kind::MinorityWrite];
    is_caught(Bug::VoteFromEmptyDisk, &kinds, ONE_CELL, |sim| change_sides(sim, DiskFate::Empty));
}

#[test]
fn trusting_an_old_disk_is_caught() {
    is_caught(Bug::TrustOldDisk, &[Kind::ForkedHistory, Kind::LostAck], ONE_CELL, |sim| {
        change_sides(sim, DiskFate::Old)
    });
}

fn cross(sim: &mut Sim, peer: PeerNo) {
    let cell = CellId(1 - sim.cell_of(peer).unwrap().0);
    sim.send(peer, Action::Sail { cell });
    assert!(sim.run_until(seconds(30), |sim| sim.cell_of(peer) == Some(cell)));
}

#[test]
fn aborting_a_transfer_after_it_departed_is_caught() {
    is_caught(Bug::AbortAfterDeparture, &[Kind::Duplicated], TWO_CELLS, |sim| {
        for peer in sim.peers().flat_map(|peer| [peer; 4]) {
            sim.act(peer, Action::Gather { node: None });
            let cell = CellId(1 - sim.cell_of(peer).unwrap().0);
            sim.act(peer, Action::Sail { cell });
            sim.run_for(seconds(2));
        }
    });
}

#[test]
fn forgetting_recent_actions_at_a_border_is_caught() {
    is_caught(Bug::ForgetActionsAtBorder, &[Kind::Duplicated], TWO_CELLS, |sim| {
        let (peer, action) = (PeerNo(0), say("once"));
        let id = sim.send(peer, action.clone());
        sim.run_for(seconds(2));
        cross(sim, peer);
        sim.request(peer, Request::act(id, action, true));
    });
}

// The peers themselves notice the rest.

fn alarms(sim: &mut Sim, peer: PeerNo) -> Vec<Trouble> {
    let Reply::Status { status, .. } = sim.ask(peer, |tag| Request::Status { tag }) else { panic!("it is no status") };
    status.alarms.iter().filter(|alarm| alarm.cell == CELL).map(|alarm| alarm.trouble).collect()
}

/// As this peer's own disk has it.
fn chat(sim: &Sim, peer: PeerNo) -> Vec<String> {
    let audit = peer::stored::audit(&rules::Driftmoor, sim.population().world(), &sim.shelf(peer, CELL));
    audit
        .into_iter()
        .flat_map(|(_, audit)| wire::decode::<rules::View>(&audit.view).unwrap().chat)
        .map(|line| line.text)
        .collect()
}

fn kinds(sim: Sim) -> Vec<Kind> {
    sim.conclude().violations().iter().map(|violation| violation.kind).collect()
}

/// One peer misapplies an entry. Nobody else may stop, and it must come back as a new member with the right state.
fn diverge(sim: &mut Sim, faulty: PeerNo, speaker: PeerNo) {
    let seat = sim.seat(CELL, faulty);
    sim.tamper(faulty, |peer| peer.plant(Planted::with(Bug::MisapplyEntries)));
    sim.send(speaker, say("quietly"));
    let is_alarm = |(.., note): &(_, _, peer::Note)| matches!(note, peer::Note::Alarm { .. });
    // Digests are 128 entries apart, and a cell with players has one a second.
    assert!((0..150).any(|_| {
        sim.run_for(seconds(1));
        sim.notes().iter().any(is_alarm)
    }));
    sim.tamper(faulty, |peer| peer.plant(Planted::default()));

    let is_replaced = |sim: &mut Sim| {
        sim.judge();
        sim.seat(CELL, faulty).is_some_and(|new| Some(new) != seat) && sim.voters(CELL).len() == 5
    };
    assert!(sim.run_until(seconds(20), is_replaced));
    for peer in sim.peers() {
        assert_eq!(alarms(sim, peer), Vec::from_iter((peer == faulty).then_some(Trouble::Diverged)));
        assert_eq!(chat(sim, peer), ["quietly"]);
    }
    say_until_saved(sim, speaker, "and on");
}

#[test]
fn a_follower_that_diverges_stops_says_so_and_is_replaced() {
    let mut sim = Sim::story(ONE_CELL);
    let [_, follower, speaker, ..] = cast(&mut sim);
    diverge(&mut sim, follower, speaker);
    assert_eq!(kinds(sim), [Kind::Diverged], "no client was shown anything wrong");
}

#[test]
fn a_coordinator_that_diverges_is_outvoted_too() {
    let mut sim = Sim::story(ONE_CELL);
    let [coordinator, speaker, ..] = cast(&mut sim);
    diverge(&mut sim, coordinator, speaker);
    assert!(kinds(sim).contains(&Kind::Diverged));
}

#[test]
fn no_player_is_shown_its_mistakes_meanwhile() {
    let mut sim = Sim::story(ONE_CELL);
    let [coordinator, speaker, ..] = cast(&mut sim);
    diverge(&mut sim, coordinator, speaker);
    assert_eq!(kinds(sim), [Kind::Diverged], "players are shown a coordinator's mistakes");
}

#[test]
fn without_the_words_players_are_shown_them() {
    for world in [ONE_CELL, ONE_CROWD] {
        let mut sim = Sim::story_with(world, Planted::with(Bug::NeedNoWords));
        sim.run_for(seconds(15));
        let faulty = sim.coordinator(CELL).unwrap();
        let speaker = sim.peers().find(|&it| it != faulty).unwrap();
        sim.tamper(faulty, |peer| peer.plant(Planted::with(Bug::NeedNoWords).and(Bug::MisapplyEntries)));
        sim.say(speaker, "quietly");
        sim.run_for(seconds(1));
        assert!(format!("{:?}", sim.transcript(speaker).replies).contains("QUIETLY"));
    }
}

#[test]
fn no_player_of_a_crowd_is_shown_its_coordinators_mistakes() {
    for uplinks in ["", "peers.uplink_mbit = [[1.0, 1]]"] {
        let mut sim = Sim::story(&format!("{ONE_CROWD}\n{uplinks}"));
        sim.run_for(seconds(15));
        let faulty = sim.coordinator(CELL).unwrap();
        let (speaker, began) = (sim.peers().find(|&it| it != faulty).unwrap(), sim.now());
        sim.tamper(faulty, |peer| peer.plant(Planted::with(Bug::MisapplyEntries)));
        let id = sim.send(speaker, say("quietly"));
        assert!(sim.run_until(seconds(5), |sim| matches!(sim.outcome(speaker, id), Some(Outcome::Saved { .. }))));
        sim.tamper(faulty, |peer| peer.plant(Planted::default()));
        sim.run_for(seconds(5));
        for player in sim.peers() {
            let told =
                format!("{:?}", Vec::from_iter(sim.transcript(player).replies.iter().filter(|it| it.0 >= began)));
            assert!(told.contains("quietly") && !told.contains("QUIETLY"), "{player} was told {told}");
        }
        assert_eq!(alarms(&mut sim, faulty), [Trouble::Diverged]);
        assert!(kinds(sim).iter().all(|&kind| kind == Kind::Diverged));
    }
}

#[test]
fn two_voters_that_differ_save_nothing_more_until_a_restart_has_replayed_their_logs() {
    for faulty in [0, 1].map(PeerNo) {
        let mut sim = Sim::story("peers.online = 2\nworld.cells_per_peer = 0.5");
        let speaker = PeerNo(1 - faulty.0);
        sim.run_for(seconds(10));
        sim.judge();
        assert_eq!(sim.voters(CELL).len(), 2);
        sim.tamper(faulty, |peer| peer.plant(Planted::with(Bug::MisapplyEntries)));
        sim.send(speaker, say("quietly"));
        assert!((0..150).any(|_| {
            sim.run_for(seconds(1));
            alarms(&mut sim, speaker) == [Trouble::Disputed]
        }));
        assert!(!matches!(sim.say(speaker, "and on"), Outcome::Saved { .. }));

        sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        sim.peers().for_each(|peer| sim.restart(peer));
        sim.run_for(seconds(150));
        say_until_saved(&mut sim, speaker, "again");
        for peer in sim.peers() {
            assert_eq!((alarms(&mut sim, peer), chat(&sim, peer).remove(0)), (vec![], "quietly".into()));
        }
    }
}

#[test]
fn a_divergence_is_found_when_the_cell_falls_asleep() {
    let mut sim = Sim::story(TWO_CELLS);
    sim.run_for(seconds(10));
    let coordinator = sim.coordinator(CELL).unwrap();
    let [faulty, speaker, ..] = sim.peers().filter(|peer| *peer != coordinator).collect::<Vec<_>>()[..] else {
        panic!()
    };
    sim.tamper(faulty, |peer| peer.plant(Planted::with(Bug::MisapplyEntries)));
    if sim.cell_of(speaker) != Some(CELL) {
        cross(&mut sim, speaker);
    }
    say_until_saved(&mut sim, speaker, "last one out");
    for peer in sim.peers() {
        if sim.cell_of(peer) == Some(CELL) {
            cross(&mut sim, peer);
        }
    }
    sim.run_for(seconds(20));
    assert_eq!(alarms(&mut sim, faulty), [Trouble::Diverged]);
}

#[test]
fn in_a_busy_world_only_the_faulty_peer_stops_and_every_group_gets_over_it() {
    let mut sim = Sim::story("peers.online = 16\nworld.cells_per_peer = 0.5\nplayers.actions_per_s = 2");
    let faulty = PeerNo(3);
    sim.tamper(faulty, |peer| peer.plant(Planted::with(Bug::MisapplyEntries)));
    sim.run_for(seconds(120));
    sim.tamper(faulty, |peer| peer.plant(Planted::default()));
    sim.run_for(seconds(180));

    let alarmed = sim.notes().into_iter().filter(|(.., note)| matches!(note, peer::Note::Alarm { .. }));
    assert_eq!(BTreeSet::from_iter(alarmed.map(|(_, peer, _)| peer)), [faulty].into());
    sim.judge();
    for cell in (0..sim.population().world().cells).map(CellId) {
        assert!(sim.voters(cell).len() >= 9, "in cell {cell}");
        let mut states = BTreeMap::new();
        for voter in sim.voters(cell) {
            let (index, audit) =
                peer::stored::audit(&rules::Driftmoor, sim.population().world(), &sim.shelf(voter, cell)).unwrap();
            assert!(*states.entry(index).or_insert(audit.clone()) == audit, "{voter} differs in cell {cell}");
        }
    }
}

/// The founder's whole disk goes back to when it was alone, and it plays on while its friends are away.
fn roll_back_a_disk(planted: Planted, lines: usize, elections: usize, friends_lines: usize) -> (Sim, [PeerNo; 3]) {
    let mut sim = Sim::story_with("world.start = 'founded'\npeers.online = 1\nworld.cells_per_peer = 1", planted);
    let founder = PeerNo(0);
    say_until_saved(&mut sim, founder, "in common");
    sim.back_up(founder);
    let friends = [sim.join(founder), sim.join(founder)];
    sim.run_for(seconds(20));
    say_until_saved(&mut sim, friends[0], "first");
    let cut = sim.partition(&[founder], Direction::Both);
    (0..friends_lines).for_each(|_| say_until_saved(&mut sim, friends[0], "first"));
    for _ in 1..elections {
        friends.iter().for_each(|friend| sim.crash(*friend, DiskFate::Kept));
        friends.iter().for_each(|friend| sim.restart(*friend));
        sim.run_for(seconds(10));
    }
    sim.crash_leaving(founder, DiskFate::Old, |_| peer::Guard::default());
    sim.restart(founder);
    sim.run_for(seconds(5));
    sim.ask(founder, |tag| Request::Vouch { tag, accept_loss: false });
    (0..lines).for_each(|_| say_until_saved(&mut sim, founder, "second"));
    sim.mend(cut);
    sim.run_for(seconds(60));
    (sim, [founder, friends[0], friends[1]])
}

#[test]
fn two_histories_that_meet_are_never_merged_and_all_say_so() {
    let are_apart = |sim: &Sim, peers: [PeerNo; 3]| {
        let has = |peer, text: &str| chat(sim, peer).contains(&text.into());
        peers.map(|peer| (has(peer, "first"), has(peer, "second"))) == [(false, true), (true, false), (true, false)]
    };
    let mut merged = false;
    // In the last, the friends have gone on for so long that they can only send a snapshot.
    for (lines, elections, friends_lines) in [(1, 1, 0), (1, 4, 0), (60, 1, 0), (60, 4, 0), (1, 4, 200)] {
        let (mut sim, peers) = roll_back_a_disk(Planted::default(), lines, elections, friends_lines);
        assert!(are_apart(&sim, peers));
        peers.into_iter().for_each(|peer| assert_eq!(alarms(&mut sim, peer), [Trouble::Forked], "at {peer}"));
        assert!(kinds(sim).contains(&Kind::Diverged));

        let (sim, peers) = roll_back_a_disk(Planted::with(Bug::MergeHistories), lines, elections, friends_lines);
        merged |= !are_apart(&sim, peers);
    }
    assert!(merged, "without the check, one history swallows the other");
}

/// The bystander has watched the first history, and has no seat. Then all the hosts go back to before it.
#[test]
fn a_player_is_not_led_from_one_history_into_the_other() {
    let stories = [(Planted::default(), true), (Planted::with(Bug::MergeHistories), false)];
    for ((planted, is_stopped), has_looked) in stories.into_iter().flat_map(|story| [(story, true), (story, false)]) {
        let mut sim = Sim::story_with("peers.online = 10\nworld.cells_per_peer = 0.1", planted);
        sim.run_for(seconds(10));
        sim.judge();
        let hosts = sim.voters(CELL);
        let bystander = sim.peers().find(|peer| !hosts.contains(peer)).unwrap();
        hosts.iter().for_each(|host| sim.back_up(*host));
        (0..5).for_each(|_| say_until_saved(&mut sim, bystander, "first"));
        if has_looked {
            sim.ask(bystander, |tag| Request::Look { tag });
        }
        // Whole disks, since folders that are known to be copies would not confirm each other.
        hosts.iter().for_each(|host| sim.crash_leaving(*host, DiskFate::Old, |_| peer::Guard::default()));
        hosts.iter().for_each(|host| sim.restart(*host));
        sim.run_for(seconds(30));

        let stopped = Reply::Waiting { why: Wait::TwoHistories };
        assert_eq!(sim.transcript(bystander).replies.iter().any(|(_, reply)| *reply == stopped), is_stopped);
        assert_eq!(alarms(&mut sim, bystander).contains(&Trouble::Forked), is_stopped);
    }
}
