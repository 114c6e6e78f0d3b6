//! Nobody lies, and yet followers doubt an entry. The cell must go on all the same.

use std::sync::{Arc, OnceLock};

use api::{Reply, Request};
use driftmoor_sim::{Sim, Verdict};
use peer::hostile;
use rules::Action;
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::CellId;

use crate::laggards::friends;
use crate::lying_voters::is_distrusted;
use crate::telling::{Telling, secs};

/// From now on, drops the messages for which `rule` holds of the sender, the receiver and any of their kinds.
pub fn drop_where(sim: &mut Sim, rule: impl Fn(PeerNo, PeerNo, &str) -> bool + Send + Sync + 'static) {
    sim.intercept(move |_, from, to, packet| {
        let kinds = packet.head.get(1..).and_then(hostile::kinds_of).unwrap_or_default().0;
        if kinds.iter().any(|kind| rule(from, to, kind)) { Verdict::Drop } else { Verdict::Pass }
    });
}

/// A traveller, and a cell that shares no voter with the traveller's own.
fn far_apart(more: &str) -> (Sim, PeerNo, CellId) {
    let mut sim = Sim::story(&format!("peers.online = 50\nworld.cells_per_peer = 1\nworld.cell_kb = 10\n{more}"));
    sim.run_for(secs(25));
    let traveller = PeerNo(0);
    let near = [sim.voters(sim.cell_of(traveller).unwrap()), vec![traveller]].concat();
    let is_apart = |&cell: &CellId| {
        sim.voters(cell).iter().all(|it| !near.contains(it)) && sim.peers().all(|it| sim.cell_of(it) != Some(cell))
    };
    let cell = (0..50).map(CellId).find(is_apart).expect("such a cell");
    (sim, traveller, cell)
}

pub fn has_logged(sim: &Sim, host: PeerNo, cell: CellId, traveller: PeerNo) -> bool {
    let (_, audit) = stage::judging::logged_audit(sim.population().world(), &sim.shelf(host, cell)).unwrap();
    audit.ledger.avatars.contains(&sim.id(traveller))
}

#[track_caller]
fn resumes_with_only(sim: &mut Sim, back: &[PeerNo], disk: DiskFate, cell: CellId, seconds: u64) {
    sim.peers().for_each(|peer| sim.crash(peer, disk));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    back.iter().for_each(|&peer| sim.restart(peer));
    let began = sim.now();
    let audit = |tag| Request::Audit { tag, cell };
    sim.within(seconds, "the cell resumes", |sim| matches!(sim.ask(back[0], audit), Reply::Audit { .. }));
    assert!(sim.now() - began < secs(seconds), "it took {:?}", sim.now() - began);
}

#[test]
fn a_majority_takes_an_arrival_that_only_its_endorser_holds() {
    resumes_with_the_endorsers_arrival("", 8);
}

fn resumes_with_the_endorsers_arrival(world: &str, seconds: u64) {
    for (disk, others) in [(DiskFate::Kept, 4), (DiskFate::UnsyncedLost, 5)] {
        let (mut sim, traveller, cell) = far_apart(world);
        let (coordinator, endorser) = (sim.coordinator(cell).unwrap(), Arc::new(OnceLock::new()));
        let first = endorser.clone();
        drop_where(&mut sim, move |from, to, kind| {
            (to == coordinator && kind == "VettingTalk Endorsed").then(|| first.set(from));
            from == coordinator && kind == "Body Append" && first.get().is_some_and(|&it| it != to)
        });
        sim.saves(traveller, Action::Sail { cell });
        let has_logged = |sim: &Sim, peer| has_logged(sim, peer, cell, traveller);
        sim.within(3, "the endorser logs the arrival", |sim| endorser.get().is_some_and(|&it| has_logged(sim, it)));
        let mut back = Vec::from_iter(sim.voters(cell).into_iter().filter(|&it| !has_logged(&sim, it)).take(others));
        back.extend(endorser.get());
        resumes_with_only(&mut sim, &back, disk, cell, seconds);
        assert!(back.iter().all(|&it| has_logged(&sim, it)));
    }
}

#[test]
fn voters_who_are_behind_take_an_arrival_whose_endorser_came_and_went_meanwhile() {
    let (mut sim, traveller, cell) = far_apart("");
    let (coordinator, old) = (sim.coordinator(cell).unwrap(), sim.voters(cell));
    let followers = Vec::from_iter(old.iter().copied().filter(|&it| it != coordinator));
    let (behind, known) = ([followers[0], followers[1]], old.clone());
    let rule = move |to, kind: &str| {
        behind.contains(&to) && kind == "Message Group" || known.contains(&to) && kind == "VettingTalk Endorse"
    };
    let first_rule = rule.clone();
    drop_where(&mut sim, move |_, to, kind| first_rule(to, kind));
    sim.obey(Order::Terminate(followers[2]));
    let recruit = |sim: &Sim| sim.voters(cell).into_iter().find(|it| !old.contains(it));
    sim.within(10, "a recruit votes", |sim| recruit(sim).is_some());
    sim.saves(traveller, Action::Sail { cell });
    sim.within(10, "the traveller arrives", |sim| sim.cell_of(traveller) == Some(cell));
    drop_where(&mut sim, move |_, to, kind| rule(to, kind) || kind == "Message Seat");
    followers[3..6].iter().chain(&recruit(&sim)).for_each(|&it| sim.obey(Order::Terminate(it)));
    sim.within(10, "five are left", |sim| sim.voters(cell).len() == 5);
    resumes_with_only(&mut sim, &[coordinator, behind[0], behind[1]], DiskFate::Kept, cell, 9);
}

#[test]
fn a_fifth_voter_that_only_coordinators_know_to_be_lost_is_shed_by_the_second_of_them() {
    let (mut sim, cell) = (Sim::story("peers.online = 16\nworld.cells_per_peer = 0.06"), CellId(0));
    sim.run_for(secs(25));
    let coordinator = sim.coordinator(cell).unwrap();
    let [wiped, ref gone @ ..] = sim.majority_of(cell, &[coordinator])[..] else { unreachable!() };
    drop_where(&mut sim, move |_, to, kind| {
        let is_a_followers = ["Body ProbeCoordinator", "Body RequestVote", "Body WhoLeads"].contains(&kind);
        kind == "Message Seat" || to == wiped && is_a_followers
    });
    gone.iter().for_each(|&it| sim.crash(it, DiskFate::Kept));
    sim.within(20, "five are left", |sim| sim.voters(cell).len() == 5);
    sim.run_for(secs(5));
    let first = sim.coordinator(cell).unwrap();
    sim.crash(wiped, DiskFate::Empty);
    sim.restart(wiped);
    sim.within(10, "the first is deposed", |sim| is_distrusted(sim, first));
    // Or it would second its successor, by what it remembers.
    sim.crash(first, DiskFate::Kept);
    sim.restart(first);
    sim.within(10, "it is shed", |sim| !sim.voters(cell).contains(&wiped));
    assert!(sim.all_but(&[first]).into_iter().all(|it| !is_distrusted(&sim, it)));
}

#[test]
fn a_coordinator_is_not_blamed_for_a_recruit_whose_lineage_comes_late() {
    assert!(!is_blamed_for_a_lineage_late_by(2));
}

#[test]
#[should_panic(expected = "known issue K39: an honest coordinator is deposed")]
fn nor_for_one_whose_lineage_comes_later_still() {
    assert!(!is_blamed_for_a_lineage_late_by(5), "known issue K39: an honest coordinator is deposed");
}

fn is_blamed_for_a_lineage_late_by(seconds: u64) -> bool {
    let (mut sim, cell) = (friends(7), CellId(0));
    sim.run_for(secs(25));
    let (coordinator, is_doubted) = (sim.coordinator(cell).unwrap(), Arc::new(OnceLock::new()));
    let (recruit, doubt) = (PeerNo(7), is_doubted.clone());
    drop_where(&mut sim, move |from, to, kind| {
        (from != recruit && kind == "VettingTalk Doubt").then(|| doubt.set(()));
        kind == "VettingTalk Recruit" || from == recruit && to != coordinator && kind == "AdmissionTalk Lineage"
    });
    sim.join(coordinator);
    sim.within(60, "the promotion is doubted", |_| is_doubted.get().is_some());
    sim.run_for(secs(seconds));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.within(3, "the recruit votes", |sim| sim.voters(cell).contains(&recruit));
    let is_blamed = is_distrusted(&sim, coordinator);
    sim.assert_promises_kept();
    is_blamed
}

#[test]
fn a_voter_gets_past_an_arrival_that_its_fellows_have_replaced_by_a_checkpoint() {
    let (mut sim, traveller, cell) = far_apart("");
    let (coordinator, source) = (sim.coordinator(cell).unwrap(), sim.voters(sim.cell_of(traveller).unwrap()));
    // One whose player is in the source would know its signers.
    let is_a_stranger = |&it: &PeerNo| it != coordinator && sim.cell_of(it) != sim.cell_of(traveller);
    let (behind, endorser) = (sim.voters(cell).into_iter().rfind(is_a_stranger).unwrap(), Arc::new(OnceLock::new()));
    let first = endorser.clone();
    drop_where(&mut sim, move |from, to, kind| {
        (to == coordinator && kind == "VettingTalk Endorsed").then(|| first.set(from));
        to == behind && ["Message Group", "VettingTalk Endorse"].contains(&kind)
    });
    sim.saves(traveller, Action::Sail { cell });
    sim.within(10, "the traveller arrives", |sim| sim.cell_of(traveller) == Some(cell));
    sim.saves(traveller, Action::Write { data: wire::Data(vec![1; 16_000].into()) });
    sim.run_for(secs(1));
    let endorser = *endorser.get().unwrap();
    let is_rival = move |from, kind: &str| kind == "Body RequestVote" && from != endorser;
    drop_where(&mut sim, move |from, to, kind| is_rival(from, kind) || to == behind && kind == "Message Group");
    source.into_iter().chain([coordinator]).for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.within(10, "the endorser coordinates", |sim| sim.coordinator(cell) == Some(endorser));
    drop_where(&mut sim, move |from, _, kind| is_rival(from, kind));
    sim.within(6, "it catches up", |sim| has_logged(sim, behind, cell, traveller));
}
