//! Crossings into cells that cannot answer, and the echoes of crossings that are over.

use std::time::Duration;

use api::{Outcome, Refusal, Reply, Request, Wait};
use driftmoor_sim::{Sim, Verdict};
use peer::Rare;
use peer::backup::{Losses, Snapshot, Survey};
use rules::Action;
use stage::scenario::{DiskFate, Nat};
use stage::{PeerNo, judging};
use wire::{ActionId, CellId};

use crate::telling::{Journey, Telling, is_saved, secs};

/// A journey, and the peers without which its destination has no majority though its source has.
pub fn towards_trouble() -> (Sim, Journey, Vec<PeerNo>) {
    let mut sim = Sim::story("peers.online = 20\nworld.cells_per_peer = 1");
    let journey = sim.journey();
    let hosts = sim.destinations_majority(&journey);
    (sim, journey, hosts)
}

/// The hosts' disks are slow enough for the player to hear of the departure before the arrival is on them.
pub fn departure(sim: &mut Sim, journey: &Journey, hosts: &[PeerNo]) {
    hosts.iter().for_each(|host| sim.condition(*host, |disk| disk.fsync = Duration::from_millis(300)));
    let crossing = sim.send(journey.traveller, journey.crossing.clone());
    sim.within(2, "the departure", |sim| sim.outcome(journey.traveller, crossing).is_some_and(is_saved));
    hosts.iter().for_each(|host| sim.condition(*host, |_| ()));
}

#[test]
fn a_player_whose_destination_cannot_answer_is_back_in_play_within_five_seconds_and_told_why() {
    let (mut sim, journey, hosts) = towards_trouble();
    hosts.iter().for_each(|host| sim.crash(*host, DiskFate::Kept));
    sim.gets_through(6, journey.traveller);

    let set_out = sim.now();
    let refused = Outcome::Refused { why: Refusal::DestinationUnavailable };
    assert_eq!(sim.act(journey.traveller, journey.crossing.clone()), refused);
    sim.gets_through(1, journey.traveller);
    assert!(sim.now() - set_out < secs(5));

    hosts.iter().for_each(|host| sim.restart(*host));
    sim.run_for(secs(5));
    assert_eq!(sim.whereabouts(&journey), journey.from);
    sim.travel(journey.traveller, journey.to);
    sim.assert_promises_kept();
}

/// The traveller has just come back from the destination, which has therefore just committed.
/// With it come a majority of the destination's voters, without its coordinator.
pub fn back_from_the_destination() -> (Sim, Journey, Vec<PeerNo>) {
    let scene = |seed| {
        let mut sim = Sim::story(&format!("seed = {seed}\npeers.online = 40\nworld.cells_per_peer = 1"));
        sim.run_for(secs(30));
        let journey = sim.journey();
        [journey.to, journey.from].into_iter().for_each(|cell| sim.travel(journey.traveller, cell));
        let coordinator = sim.coordinator(journey.to);
        sim.destinations_majority_but(&journey, coordinator).map(|hosts| (sim, journey, hosts))
    };
    (1..20).find_map(scene).expect("the scene is not set")
}

#[test]
fn a_destination_that_has_just_committed_answers_without_another_write() {
    let (mut sim, journey, _) = back_from_the_destination();
    let talker = sim.all_but(&[journey.traveller])[0];
    (sim.cell_of(talker) != Some(journey.to)).then(|| sim.travel(talker, journey.to));
    // The first walks may draw the lead to a voter nearer the talker, and one who takes over has to write.
    let keeps_its_coordinator = |_| {
        let coordinator = sim.coordinator(journey.to);
        for _ in 0..150 {
            sim.send(talker, Action::Walk { to: rules::Spot::CENTRE });
            sim.run_for(Duration::from_millis(20));
        }
        coordinator.is_some() && sim.coordinator(journey.to) == coordinator
    };
    assert!((0..5).any(keeps_its_coordinator), "the scene is not set");
    let hosts = sim.destinations_majority(&journey);
    hosts.iter().for_each(|host| sim.condition(*host, |disk| disk.fsync = secs(2)));
    let crossing = sim.send(journey.traveller, journey.crossing.clone());
    sim.within(1, "the departure", |sim| sim.outcome(journey.traveller, crossing).is_some_and(is_saved));
    hosts.iter().for_each(|host| sim.condition(*host, |_| ()));
    sim.assert_promises_kept();
}

#[test]
fn but_not_if_its_majority_has_died_since_though_nobody_misses_it_yet() {
    let (mut sim, journey, hosts) = back_from_the_destination();
    hosts.iter().for_each(|host| sim.crash(*host, DiskFate::Kept));
    sim.run_for(Duration::from_millis(150));
    let refused = Outcome::Refused { why: Refusal::DestinationUnavailable };
    assert_eq!(sim.act(journey.traveller, journey.crossing.clone()), refused);
    sim.gets_through(1, journey.traveller);
}

#[test]
fn the_five_seconds_do_not_begin_again_behind_an_older_crossing_that_is_sent_later() {
    let mut sim = Sim::story("peers.online = 40\nworld.cells_per_peer = 1");
    let journey = sim.journey();
    sim.destinations_majority(&journey).iter().for_each(|host| sim.crash(*host, DiskFate::Kept));
    sim.gets_through(6, journey.traveller);
    let act = |id| Request::act(ActionId(id), journey.crossing.clone(), false);

    sim.request(journey.traveller, act(1002));
    sim.run_for(secs(2));
    sim.request(journey.traveller, act(1001));
    // The next coordinator hears of the older one first.
    let leaver = sim.coordinator(journey.from).filter(|it| *it != journey.traveller).unwrap();
    sim.leave(leaver);
    sim.run_for(secs(1));
    let refused = Outcome::Refused { why: Refusal::DestinationUnavailable };
    assert_eq!(sim.outcome(journey.traveller, ActionId(1002)), Some(refused));
}

#[test]
fn the_five_seconds_do_not_begin_again_with_a_new_coordinator_at_the_source() {
    let mut sim = Sim::story("peers.online = 40\nworld.cells_per_peer = 1");
    let journey = sim.journey();
    let dead = sim.destinations_majority(&journey);
    dead.iter().for_each(|host| sim.crash(*host, DiskFate::Kept));
    sim.gets_through(6, journey.traveller);

    let crossing = sim.send(journey.traveller, journey.crossing.clone());
    sim.run_for(secs(2));
    let leaver = sim.coordinator(journey.from).filter(|it| *it != journey.traveller).unwrap();
    sim.leave(leaver);
    sim.run_for(secs(1));
    let refused = Outcome::Refused { why: Refusal::DestinationUnavailable };
    assert_eq!(sim.outcome(journey.traveller, crossing), Some(refused));
    dead.iter().for_each(|host| sim.restart(*host));
    sim.assert_promises_kept();
}

#[test]
fn a_player_whose_destination_fails_after_the_departure_is_told_why_and_lands_when_it_resumes() {
    let (mut sim, journey, hosts) = towards_trouble();
    let (traveller, set_out) = (journey.traveller, sim.now());
    departure(&mut sim, &journey, &hosts);
    hosts.iter().for_each(|host| sim.crash(*host, DiskFate::UnsyncedLost));

    let explanation = Reply::Waiting { why: Wait::InTransit { to: journey.to } };
    sim.within(3, "an explanation", |sim| sim.was_told(traveller, set_out, |reply| *reply == explanation));
    assert_eq!(sim.say(traveller, "am I there yet?"), Outcome::Refused { why: Refusal::NotInPlay });
    sim.run_for(secs(60));
    assert_eq!(sim.audit_of(traveller, journey.from).outbound.len(), 1);
    sim.tamper(traveller, |peer| assert!(peer.status().knows_homestead));

    hosts.iter().for_each(|host| sim.restart(*host));
    sim.within(10, "the landing", |sim| sim.cell_of(traveller) == Some(journey.to));
    assert_eq!(sim.whereabouts(&journey), journey.to);
    sim.assert_promises_kept();
}

#[test]
fn a_transfer_is_finished_by_later_coordinators_with_no_player_present() {
    let (mut sim, journey, mut dead) = towards_trouble();
    let source = sim.coordinator(journey.from).unwrap();
    departure(&mut sim, &journey, &dead);
    dead.extend([journey.traveller, source]);
    dead.iter().for_each(|peer| sim.crash(*peer, DiskFate::UnsyncedLost));
    sim.run_for(secs(30));

    dead[..5].iter().for_each(|host| sim.restart(*host));
    sim.run_for(secs(15));
    let player = sim.id(journey.traveller);
    assert!(sim.audit_of(dead[0], journey.to).ledger.avatars.contains(&player));
    assert_eq!(sim.audit_of(dead[0], journey.from).outbound, []);

    sim.restart(journey.traveller);
    sim.gets_through(10, journey.traveller);
    assert_eq!(sim.whereabouts(&journey), journey.to);
    sim.assert_promises_kept();
}

#[test]
fn the_messages_of_a_finished_transfer_change_nothing_when_they_come_again() {
    assert!((1..20).any(replay_reaches_the_destination), "the scene is not set");
}

/// It does not if the destination has changed its coordinator. Either way it must change nothing.
fn replay_reaches_the_destination(seed: u64) -> bool {
    let (mut sim, mut has_reached) = (Sim::story(&format!("seed = {seed}")), true);
    // By then each cell has the coordinator that it will keep, to whom the tape is addressed.
    sim.run_for(secs(40));
    let Some(journey) = sim.try_journey() else { return false };
    let traveller = journey.traveller;
    let receiver = sim.coordinator(journey.to);
    let tape = sim.record(|sim| sim.travel(traveller, journey.to));

    // Back where it started, the avatar is just what an old offer and an old delivery are about.
    for round_trips in [0, 3] {
        sim.travel(traveller, journey.from);
        for _ in 0..round_trips {
            sim.travel(traveller, journey.to);
            sim.travel(traveller, journey.from);
        }
        sim.run_for(secs(20));
        let replayed = sim.now();
        sim.play_back(&tape);
        // The destination may have another coordinator by now.
        let heir = sim.coordinator(journey.to).unwrap();
        let readdressed = tape.iter().filter(|(from, to, _)| Some(*to) == receiver && *from != heir);
        sim.play_back(&readdressed.map(|(from, _, packet)| (*from, heir, packet.clone())).collect());
        sim.run_for(secs(5));
        has_reached &= sim.has_taken(Rare::DeliveryRepeated, replayed);
        assert_eq!(sim.whereabouts(&journey), journey.from);
        sim.travel(traveller, journey.to);
    }
    sim.assert_promises_kept();
    has_reached
}

#[test]
fn a_crossing_that_is_retried_after_the_return_is_answered_and_not_made_again() {
    let mut sim = Sim::story("");
    let journey = sim.journey();
    let (traveller, action) = (journey.traveller, Action::Sail { cell: journey.to });
    let id = sim.send(traveller, action.clone());
    sim.within(3, "the landing", |sim| sim.cell_of(traveller) == Some(journey.to));
    let outcome = sim.outcome(traveller, id).unwrap();
    sim.travel(traveller, journey.from);

    let retried = sim.now();
    sim.request(traveller, Request::act(id, action, true));
    sim.run_for(secs(3));
    assert!(sim.was_told(traveller, retried, |reply| *reply == Reply::Outcome { id, outcome }));
    assert_eq!(sim.whereabouts(&journey), journey.from);
    sim.assert_promises_kept();
}

/// A crossing, up to the instant at which so many of the source's nine logs have its end. No disk has noted that as committed.
fn ended_in(logs: usize) -> (Sim, Journey) {
    (1..20).find_map(|seed| try_to_end_in(seed, logs)).expect("the scene is not set")
}

/// `None` if the delivery could not be held up, because one peer has come to coordinate both cells.
fn try_to_end_in(seed: u64, logs: usize) -> Option<(Sim, Journey)> {
    let mut sim =
        Sim::story(&format!("seed = {seed}\npeers.online = 9\nworld.cells_per_peer = 0.4\nworld.cell_kb = 10"));
    let (journey, world) = (sim.try_journey()?, *sim.population().world());
    // The judge leaves alone an avatar that has just acted.
    let held_up =
        |it: &wire::Packet| if peer::hostile::delivers_an_avatar(&it.head) { Verdict::Drop } else { Verdict::Pass };
    sim.intercept(move |_, _, _, packet| held_up(packet));
    sim.saves(journey.traveller, journey.crossing.clone());
    sim.run_for(secs(2));
    // Or its player might repeat an old action on landing.
    sim.forget_what_was_seen(journey.traveller);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    let shelves = |sim: &Sim| Vec::from_iter(sim.peers().map(|peer| sim.shelf(peer, journey.from)));
    let has_ended = |shelf: &&Vec<_>| judging::logged_audit(&world, shelf).unwrap().1.outbound.is_empty();
    let limit = sim.now() + secs(10);
    while shelves(&sim).iter().filter(has_ended).count() < logs {
        assert!(sim.now() < limit, "the transfer never ended");
        sim.run_for(Duration::from_millis(2));
    }
    let is_unnoted = shelves(&sim).iter().all(|shelf| !judging::audit(&world, shelf).unwrap().1.outbound.is_empty());
    is_unnoted.then_some((sim, journey))
}

#[test]
fn the_audit_takes_a_transfer_for_ended_only_once_a_majority_has_logged_that() {
    for (logs, expected) in [(1, &[judge::Kind::StuckTransfer][..]), (9, &[])] {
        let report = ended_in(logs).0.finish().unwrap();
        assert_eq!(Vec::from_iter(report.violations().iter().map(|it| it.kind)), expected);
    }
}

#[test]
fn a_new_world_from_folders_that_have_not_noted_the_end_of_a_transfer_loses_nothing() {
    for logs in [1, 9] {
        let (sim, Journey { traveller, to, .. }) = ended_in(logs);
        let world = *sim.population().world();
        let shelves = sim.peers().flat_map(|peer| (0..world.cells).map(move |cell| (peer, CellId(cell))));
        let copies = shelves.flat_map(|(peer, cell)| Vec::from_iter(Snapshot::all_in(&sim.shelf(peer, cell))));
        let survey = Survey::of_fitting(&rules::Driftmoor, world, &Vec::from_iter(copies)).unwrap();
        let new = survey.refound(world.succeeded_by([2; 32]), |_| true);
        assert_eq!((new.avatars[&sim.id(traveller)], new.losses), (to, Losses::default()));
    }
}

/// Why known issue K9 stays: to leave out what no folder knows to be committed would lose this line.
#[test]
fn a_new_world_has_a_line_that_was_saved_though_no_folder_knows_that_yet() {
    let (mut sim, me) = (Sim::story("peers.online = 3"), PeerNo(0));
    assert!(is_saved(sim.say(me, "the last line")));
    let (world, cell) = (*sim.population().world(), sim.cell_of(me).unwrap());
    let shelves = sim.peers().flat_map(|peer| (0..world.cells).map(move |cell| (peer, CellId(cell))));
    let copies =
        Vec::from_iter(shelves.flat_map(|(peer, cell)| Vec::from_iter(Snapshot::all_in(&sim.shelf(peer, cell)))));
    let new =
        Survey::of_fitting(&rules::Driftmoor, world, &copies).unwrap().refound(world.succeeded_by([2; 32]), |_| true);
    let view: rules::View = wire::decode(&new.audit(cell).unwrap().view).unwrap();
    assert!(new.unsure_cells.contains(&cell) && view.chat.len() == 1, "{:?}", view.chat);
}

/// Bug 293. Every cell keeps its majority, but voters behind symmetric routers reach each other only through an open peer.
#[test]
fn a_transfer_between_cells_whose_voters_cannot_meet_ends_once_one_open_peer_is_back() {
    let is_open = |sim: &Sim, peer: PeerNo| sim.population().traits(peer).nat == Nat::Open;
    let scene = |seed| {
        let peers = "peers = { online = 16, nat = [[0.2, 'open'], [0.8, 'symmetric']] }";
        let mut sim = Sim::story(&format!("seed = {seed}\n{peers}\nworld.cells_per_peer = 0.25\nworld.cell_kb = 10"));
        let journey = sim.try_journey().filter(|it| !is_open(&sim, it.traveller))?;
        let open = Vec::from_iter(sim.peers().filter(|&it| is_open(&sim, it)));
        // The delivery must cross the network to be held up.
        (open.len() < 5 && sim.coordinator(journey.from) != sim.coordinator(journey.to)).then_some((sim, journey, open))
    };
    // A world that is drawn with no open peer at all never starts, and the second is one.
    let (mut sim, journey, open) = (3..20).find_map(scene).expect("the scene is not set");
    let world = *sim.population().world();
    let is_under_way = |sim: &Sim| {
        let audits = sim.peers().filter_map(|peer| judging::logged_audit(&world, &sim.shelf(peer, journey.from)));
        audits.max_by_key(|(index, _)| *index).is_some_and(|(_, audit)| !audit.outbound.is_empty())
    };
    sim.intercept(
        |_, _, _, it| if peer::hostile::delivers_an_avatar(&it.head) { Verdict::Drop } else { Verdict::Pass },
    );
    sim.saves(journey.traveller, journey.crossing.clone());
    open.iter().for_each(|&peer| sim.crash(peer, DiskFate::Kept));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(60));
    assert!(is_under_way(&sim) && sim.cells_that_lack_an_open_peer().contains(&journey.to), "the scene is not set");

    sim.restart(open[0]);
    sim.within(70, "the transfer ends", |sim| !is_under_way(sim));
    sim.gets_through(15, journey.traveller);
    assert_eq!(sim.whereabouts(&journey), journey.to);
    sim.assert_promises_kept();
}
