//! Letters, and looking at a cell from outside it.

use api::{Reply, Request};
use driftmoor_sim::Sim;
use peer::genesis::home_of;
use rules::{Action, Letter};
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::CellId;

use crate::telling::{Telling, busy_world, secs};

const READER: PeerNo = PeerNo(0);

fn post(sim: &Sim, sent: u64) -> impl FnOnce(u32) -> Request + use<> {
    let (to, letter) = (sim.id(READER), Letter { sent, text: "Dear reader".into(), home: None, festival: None });
    move |tag| Request::Post {
        tag,
        nonce: None,
        to,
        action: Action::Letter { name: "A friend".into(), letter, nonce: None },
    }
}

fn ask_to_post(sim: &mut Sim, writer: PeerNo, sent: u64) -> Reply {
    let request = post(sim, sent);
    sim.ask(writer, request)
}

/// When each letter in the reader's mailbox was sent.
fn mailbox(sim: &mut Sim) -> Vec<u64> {
    let Reply::Peek { scene, .. } = sim.ask(READER, |tag| Request::Peek { tag, cell: None }) else { panic!() };
    scene.friends.iter().flat_map(|friend| &friend.received).map(|letter| letter.sent).collect()
}

#[test]
fn each_letter_arrives_once_though_its_reader_is_away_and_the_mailboxs_coordinator_dies_under_it() {
    let mut sim = busy_world("peers.online = 16");
    let office = home_of(sim.population().world(), sim.id(READER));
    sim.leave(READER);
    sim.run_for(secs(10));
    let head_starts_ms = [0, 20, 40, 60, 80, 120, 200];
    for sent in head_starts_ms {
        sim.within(60, "the mailbox has a coordinator", |sim| sim.coordinator(office).is_some());
        let coordinator = sim.coordinator(office).unwrap();
        let (writer, since) = (sim.all_but(&[READER, coordinator])[0], sim.now());
        sim.request(writer, post(&sim, sent)(1 << 30));
        sim.run_for(std::time::Duration::from_millis(sent));
        sim.crash(coordinator, DiskFate::UnsyncedLost);
        let is_posted = |reply: &Reply| matches!(reply, Reply::Posted { breach: None, .. });
        sim.within(12, "the letter is saved", |sim| sim.was_told(writer, since, is_posted));
        // As a client would that missed the answer.
        assert!(sent % 40 == 0 || is_posted(&ask_to_post(&mut sim, writer, sent)));
        sim.restart(coordinator);
        sim.gets_through(30, coordinator);
    }
    sim.restart(READER);
    sim.gets_through(30, READER);
    let mut letters = mailbox(&mut sim);
    letters.sort();
    assert_eq!(letters, head_starts_ms);
    sim.assert_promises_kept();
}

#[test]
fn a_mailbox_without_its_majority_confirms_no_letter_and_has_lost_none_when_that_is_back() {
    let mut sim = busy_world("peers.online = 16");
    let (office, writer) = (home_of(sim.population().world(), sim.id(READER)), PeerNo(1));
    assert!(matches!(ask_to_post(&mut sim, writer, 1), Reply::Posted { breach: None, .. }));
    let lost = sim.majority_of(office, &[READER, writer]);
    lost.iter().for_each(|peer| sim.crash(*peer, DiskFate::UnsyncedLost));
    assert!(matches!(ask_to_post(&mut sim, writer, 2), Reply::Error { .. }));
    lost.iter().for_each(|peer| sim.restart(*peer));
    lost.iter().for_each(|peer| sim.gets_through(60, *peer));
    assert!(matches!(ask_to_post(&mut sim, writer, 2), Reply::Posted { breach: None, .. }));
    sim.run_for(secs(2));
    assert_eq!(mailbox(&mut sim), [1, 2]);
    sim.assert_promises_kept();
}

#[test]
fn a_look_from_afar_shows_who_is_there_and_founds_no_cell() {
    let mut sim = Sim::story("world.start = 'founded'\nworld.cells_per_peer = 10");
    let (crowded, empty) = (sim.cell_of(READER).unwrap(), CellId(sim.cell_of(READER).unwrap().0 - 1));
    let peek = |sim: &mut Sim, cell| sim.ask(READER, |tag| Request::Peek { tag, cell: Some(cell) });
    let world = *sim.population().world();
    let unborn = (1..world.cells).map(CellId).find(|cell| *cell != empty && sim.voters(*cell).is_empty()).unwrap();
    assert!(matches!(peek(&mut sim, unborn), Reply::Error { .. }) && sim.voters(unborn).is_empty());

    sim.travel(PeerNo(1), unborn);
    assert!(matches!(peek(&mut sim, unborn), Reply::Peek { .. }), "a cell that was missed is found once it is born");

    sim.travel(READER, empty);
    // Any voter may answer, and a follower learns of a commit with the next entry.
    sim.run_for(secs(2));
    let Reply::Peek { scene, .. } = peek(&mut sim, crowded) else { panic!() };
    assert_eq!((scene.view.present, scene.stale.is_some()), (10, true));
    sim.assert_promises_kept();
}
