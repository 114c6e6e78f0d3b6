//! The short cuts of a crossing and of a join. Each story loses the messages of the long way, or watches for the short one.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::{Outcome, Refusal};
use driftmoor_sim::{Sim, Verdict};
use stage::PeerNo;
use wire::Packet;

use crate::invitations::home;
use crate::telling::{Journey, Telling, secs};
use crate::transfers::back_from_the_destination;

/// Less than any message of a crossing waits to be repeated.
const AT_ONCE: Duration = Duration::from_millis(480);

pub fn is(packet: &Packet, kind: &str) -> bool {
    let kinds = packet.head.strip_prefix(&[0]).and_then(peer::hostile::kinds_of);
    kinds.is_some_and(|(kinds, _)| kinds.iter().any(|it| it == kind))
}

/// Loses one kind of message from now on. Gathers who sends `receiver` a receipt meanwhile.
fn lose(sim: &mut Sim, kind: &'static str, receiver: PeerNo) -> Arc<Mutex<BTreeSet<PeerNo>>> {
    let senders = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = senders.clone();
    sim.intercept(move |_, from, to, packet| {
        noted.lock().unwrap().extend((to == receiver && is(packet, "FeedTalk Receipt")).then_some(from));
        if is(packet, kind) { Verdict::Drop } else { Verdict::Pass }
    });
    senders
}

fn lands_at_once_without(kind: &'static str) {
    let (mut sim, Journey { traveller, from, to, crossing, .. }, _) = back_from_the_destination();
    // Nobody tells the source of a handover in a cell that has emptied, so after one the traveller visits again.
    let is_known = (0..5).any(|_| {
        let visited = sim.coordinator(to);
        sim.run_for(secs(2));
        let has_stayed = sim.coordinator(to) == visited;
        (!has_stayed).then(|| [to, from].map(|cell| sim.travel(traveller, cell)));
        has_stayed
    });
    assert!(is_known, "the scene is not set");
    lose(&mut sim, kind, traveller);
    sim.send(traveller, crossing);
    assert!(sim.run_until(AT_ONCE, |sim| sim.cell_of(traveller) == Some(to)));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.assert_promises_kept();
}

#[test]
fn a_traveller_lands_on_the_receipts_of_the_destinations_voters() {
    lands_at_once_without("Answer SessionReply");
}

#[test]
fn a_traveller_asks_for_the_view_without_being_assigned() {
    lands_at_once_without("FeedTalk Assign");
}

#[test]
#[should_panic(expected = "known issue 1470: the source names the former coordinator")]
fn so_it_does_if_the_destination_has_changed_hands_since_its_visit() {
    let (mut sim, Journey { traveller, from, to, crossing, .. }, _) = back_from_the_destination();
    let (former, sources) = (sim.coordinator(to).unwrap(), sim.coordinator(from));
    assert!(former != traveller && Some(former) != sources, "the scene is not set");
    sim.pause(former);
    sim.within(10, "another coordinates", |sim| sim.coordinator(to).is_some_and(|it| it != former));
    sim.resume(former);
    sim.run_for(secs(2));
    assert!(sim.coordinator(to).is_some_and(|it| it != former), "the scene is not set");
    lose(&mut sim, "FeedTalk Assign", traveller);
    sim.send(traveller, crossing);
    let has_landed = sim.run_until(AT_ONCE, |sim| sim.cell_of(traveller) == Some(to));
    assert!(has_landed, "known issue 1470: the source names the former coordinator");
}

#[test]
fn a_traveller_who_has_just_been_there_departs_on_the_word_of_the_destinations_voters() {
    lands_at_once_without("CellMessage Reserved");
}

#[test]
fn but_not_if_most_of_their_disks_have_filled_up_since_their_last_write() {
    let (mut sim, journey, hosts) = back_from_the_destination();
    sim.run_for(secs(2));
    hosts.iter().for_each(|host| sim.condition(*host, |disk| disk.disk_full = true));
    let refused = Outcome::Refused { why: Refusal::DestinationUnavailable };
    assert_eq!(sim.act(journey.traveller, journey.crossing.clone()), refused);
}

fn lands_at_once_without_the_certificate(mut sim: Sim, Journey { traveller, to, crossing, .. }: Journey) {
    let was_lost = Arc::new(AtomicBool::new(false));
    let noted = was_lost.clone();
    sim.intercept(move |_, _, _, packet| {
        if !peer::hostile::has_a_whole_certificate(&packet.head) {
            return Verdict::Pass;
        }
        noted.store(true, Ordering::Relaxed);
        Verdict::Drop
    });
    sim.send(traveller, crossing);
    assert!(sim.run_until(AT_ONCE, |sim| sim.cell_of(traveller) == Some(to)));
    assert!(was_lost.load(Ordering::Relaxed), "the scene is not set: no certificate was lost");
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.assert_promises_kept();
}

#[test]
fn a_destination_takes_an_avatar_on_the_signatures_that_the_sources_voters_send_it() {
    let (mut sim, journey, _) = back_from_the_destination();
    sim.run_for(secs(2));
    lands_at_once_without_the_certificate(sim, journey);
}

#[test]
fn or_else_on_the_certificate_that_their_coordinator_gathers() {
    lands_at_once_without("CellMessage Attested");
}

/// Of a player who has stayed long enough for its cell to have greeted the neighbours.
fn first_journey() -> (Sim, Journey) {
    let mut sim = Sim::story("peers.online = 40\nworld.cells_per_peer = 5\nworld.cell_kb = 20");
    sim.run_for(secs(60));
    let journey = sim.journey();
    (sim, journey)
}

#[test]
fn the_destinations_voters_call_the_traveller_before_its_avatar_comes() {
    let (mut sim, Journey { traveller, from, to, crossing, .. }) = first_journey();
    let callers = lose(&mut sim, "CellMessage Deliver", traveller);
    let source = sim.voters(from);
    sim.saves(traveller, crossing);
    assert!(sim.voters(to).iter().any(|it| !source.contains(it) && callers.lock().unwrap().contains(it)));
}

#[test]
fn the_sources_voters_send_their_signatures_to_a_coordinator_that_they_have_not_called_ahead() {
    let (sim, journey) = first_journey();
    lands_at_once_without_the_certificate(sim, journey);
}

#[test]
fn a_traveller_who_has_never_been_there_departs_on_the_receipts_of_a_cell_that_is_lived_in() {
    let (mut sim, Journey { traveller, to, crossing, .. }) = first_journey();
    let resident = sim.all_but(&[traveller])[0];
    (sim.cell_of(resident) != Some(to)).then(|| sim.travel(resident, to));
    sim.run_for(secs(60));
    lose(&mut sim, "CellMessage Reserved", traveller);
    sim.send(traveller, crossing);
    assert!(sim.run_until(AT_ONCE, |sim| sim.cell_of(traveller) == Some(to)));
}

/// The state that a busy cell keeps ahead used to skip the entries before a new checkpoint, so nobody would sign what it foresaw (721).
#[test]
fn a_busy_cells_voters_sign_each_delivery_at_once_however_many_checkpoints_lie_between() {
    let mut sim = Sim::story("peers.online = 12\nworld.cells_per_peer = 0.5\nworld.cell_kb = 20");
    sim.run_for(secs(20));
    let Journey { traveller, from, to, .. } = sim.journey();
    for player in sim.all_but(&[]) {
        if sim.cell_of(player) != Some(from) {
            sim.travel(player, from);
        }
    }
    for lines in (5..=60).step_by(5) {
        for _ in 0..lines {
            sim.send(traveller, rules::Action::Say { text: "ahoy".into() });
            sim.run_for(Duration::from_millis(300));
        }
        sim.send(traveller, rules::Action::Sail { cell: to });
        assert!(sim.run_until(secs(1), |sim| sim.cell_of(traveller) == Some(to)), "after {lines} lines");
        sim.travel(traveller, from);
    }
    sim.assert_promises_kept();
}

#[test]
fn a_newcomers_first_cell_finds_its_home_before_it_is_admitted() {
    let (mut sim, Journey { traveller: inviter, from, .. }) = first_journey();
    let (coordinator, asked) = (sim.coordinator(from).unwrap(), Arc::new(Mutex::new(Vec::new())));
    let (invite, noted) = (sim.invite(inviter), asked.clone());
    sim.intercept(move |_, sender, _, packet| {
        noted.lock().unwrap().extend((sender == coordinator).then(|| packet.head.clone()));
        if is(packet, "CellRequest Apply") { Verdict::Drop } else { Verdict::Pass }
    });
    let newcomer = sim.join_with(invite);
    sim.run_for(secs(2));
    let home = home(&sim, newcomer);
    assert!(asked.lock().unwrap().iter().any(|head| peer::hostile::asks_who_coordinates(head, home)));
}
