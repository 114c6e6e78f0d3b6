//! Several clients of one player, who choose their ids without asking each other.

use api::{FREE_IDS, Outcome, Refusal, Reply, Request, Scene};
use driftmoor_sim::{Sim, Verdict};
use rules::Action;
use stage::PeerNo;
use stage::scenario::DiskFate;
use wire::{ActionId, CellId};

use crate::telling::{Telling, is_saved, secs};

pub const PLAYER: PeerNo = PeerNo(3);
const SILENT_DESTINATION: Outcome = Outcome::Refused { why: Refusal::DestinationUnavailable };
const TAKEN: Outcome = Outcome::Refused { why: Refusal::IdTaken };

/// A world without the lab's own players, since those never share an id.
pub fn world() -> Sim {
    world_of(&rules::Driftmoor)
}

pub fn world_of(game: &'static dyn game::Game) -> Sim {
    let keys = "world.start = 'founded'\npeers.online = 5\nworld.cells_per_peer = 1";
    let mut sim = Sim::of_game(game, keys);
    sim.run_for(secs(40));
    assert_eq!(look(&mut sim).stale, None);
    sim
}

fn say(id: u64, nonce: Option<u64>, retry: bool) -> Request {
    Request::Act { id: ActionId(id), action: Action::Say { text: "same".into() }, retry, nonce, cell: None }
}

pub fn tell(sim: &mut Sim, seconds: u64, requests: impl IntoIterator<Item = Request>) -> Vec<Reply> {
    requests.into_iter().for_each(|request| sim.tell(PLAYER, request.encode()));
    sim.run_for(secs(seconds));
    sim.take_replies(PLAYER).into_iter().map(|reply| reply.decode::<api::Driftmoor>()).collect()
}

pub fn outcomes(sim: &mut Sim, seconds: u64, requests: impl IntoIterator<Item = Request>) -> Vec<Outcome> {
    let outcome = |reply| if let Reply::Outcome { outcome, .. } = reply { Some(outcome) } else { None };
    tell(sim, seconds, requests).into_iter().filter_map(outcome).collect()
}

pub fn look(sim: &mut Sim) -> Scene {
    let scene = |reply| if let Reply::Look { scene, .. } = reply { Some(*scene) } else { None };
    tell(sim, 3, [Request::Look { tag: 0 }]).into_iter().find_map(scene).expect("the look is answered")
}

pub fn restart(sim: &mut Sim) {
    sim.crash(PLAYER, DiskFate::Kept);
    sim.restart(PLAYER);
}

#[test]
fn of_equal_requests_with_one_id_only_one_is_told_saved_and_each_retry_gets_its_own_outcome() {
    for [first, second] in [[Some(1), Some(2)], [None, Some(2)], [Some(1), None], [None, None]] {
        let mut sim = world();
        let both = outcomes(&mut sim, 2, [say(7, first, false), say(7, second, false)]);
        assert!(matches!(both[..], [TAKEN, Outcome::Saved { .. }]), "{both:?}");

        // After a crossing and a restart, only the session record knows.
        let cell = CellId((look(&mut sim).cell.0 + 1) % 5);
        assert!(is_saved(outcomes(&mut sim, 8, [Request::act(ActionId(8), Action::Sail { cell }, false)])[0]));
        restart(&mut sim);
        assert_eq!(outcomes(&mut sim, 8, [say(7, second, false)]), [TAKEN]);
        restart(&mut sim);
        if first != second {
            assert_eq!(outcomes(&mut sim, 8, [say(7, second, true)]), [TAKEN]);
        }
        assert_eq!(outcomes(&mut sim, 8, [say(7, first, true)]), [both[1]]);
        assert!(look(&mut sim).view.chat.is_empty());
    }
}

#[test]
fn one_event_does_not_answer_two_retries_with_its_id() {
    let mut sim = world();
    let both = outcomes(&mut sim, 3, [say(7, Some(1), true), say(7, Some(2), true)]);
    assert!(both.len() == 2 && both.contains(&TAKEN) && both.into_iter().any(is_saved));
    assert_eq!(look(&mut sim).view.chat.len(), 1);
}

#[test]
fn a_saved_action_is_not_refused_because_another_request_with_its_id_is_open() {
    let mut sim = world();
    let saved = outcomes(&mut sim, 2, [say(7, None, false)])[0];
    restart(&mut sim);
    let other = Request::act(ActionId(7), Action::Gather { node: None }, false);
    let both = outcomes(&mut sim, 8, [other, say(7, None, true)]);
    assert!(both.len() == 2 && both.contains(&TAKEN) && both.contains(&saved), "{both:?}");
}

#[test]
fn a_request_without_a_nonce_that_ended_unknown_is_not_given_an_earlier_ones_outcome_when_it_is_retried() {
    let mut sim = world();
    assert!(is_saved(outcomes(&mut sim, 2, [say(7, None, false)])[0]));
    restart(&mut sim);
    look(&mut sim);
    look(&mut sim);
    sim.intercept(|_, _, to, _| if to == PLAYER { Verdict::Drop } else { Verdict::Pass });
    let first_try = outcomes(&mut sim, 11, [say(7, None, false)]);
    assert_eq!(first_try, [Outcome::Unknown]);
    sim.intercept(|_, _, _, _| Verdict::Pass);
    assert_eq!(outcomes(&mut sim, 10, [say(7, None, true)]), [TAKEN]);
}

#[test]
fn a_new_action_with_an_id_too_old_to_remember_is_refused_and_only_a_retry_stays_unknown() {
    let mut sim = world();
    for first in [1000, 1025] {
        assert!(outcomes(&mut sim, 3, (first..first + 25).map(|id| say(id, None, false))).into_iter().all(is_saved));
    }
    assert_eq!(outcomes(&mut sim, 2, [say(1, None, false)]), [TAKEN]);
    assert_eq!(outcomes(&mut sim, 2, [say(1000, None, true)]), [Outcome::Unknown]);
}

#[test]
fn no_id_leaves_the_player_without_a_next_one() {
    let mut sim = world();
    for id in [u64::MAX, 1 << 53] {
        assert!(matches!(tell(&mut sim, 1, [say(id, None, false)])[..], [Reply::Error { .. }]));
    }
    assert_eq!(outcomes(&mut sim, 1, [say((1 << 53) - 1, None, false)]), [TAKEN]);
    assert!(is_saved(outcomes(&mut sim, 1, [say(FREE_IDS - 1, None, false)])[0]));
    for _ in 0..3 {
        restart(&mut sim);
        sim.run_for(secs(5));
        let next = look(&mut sim).last_action.0 + 1;
        assert!(next < FREE_IDS + 3 && is_saved(outcomes(&mut sim, 2, [say(next, None, false)])[0]));
    }
}

#[test]
fn an_action_that_a_crossing_overtakes_is_not_done_on_the_next_island() {
    let mut sim = world();
    let cell = CellId((look(&mut sim).cell.0 + 1) % 5);
    // The first copy is lost, and the next is due only after the crossing.
    sim.intercept(|_, from, _, packet| match from == PLAYER && packet.head.windows(6).any(|it| it == b"Ditton") {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    sim.tell(PLAYER, Request::act(ActionId(1), Action::Sail { cell }, false).encode());
    let claim = Request::act(ActionId(2), Action::Claim { title: "Ditton".into() }, false);
    assert!(matches!(outcomes(&mut sim, 5, [claim])[..], [Outcome::Saved { .. }, ..]));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    sim.run_for(secs(5));
    let scene = look(&mut sim);
    assert!(scene.cell == cell && scene.view.homestead.is_none());

    let (action, elsewhere) = (Action::Claim { title: "Haven".into() }, Some(CellId((cell.0 + 1) % 5)));
    let astray = Request::Act { id: ActionId(3), action, retry: true, nonce: None, cell: elsewhere };
    assert_eq!(outcomes(&mut sim, 2, [astray]), [Outcome::Refused { why: Refusal::LeftTheCell }]);
}

#[test]
fn the_retry_of_an_action_that_ended_unknown_is_not_done_on_the_next_island() {
    let mut sim = world();
    let cell = CellId((look(&mut sim).cell.0 + 1) % 5);
    let claim = |retry| Request::act(ActionId(1), Action::Claim { title: "Ditton".into() }, retry);
    sim.intercept(|_, from, _, packet| match from == PLAYER && packet.head.windows(6).any(|it| it == b"Ditton") {
        true => Verdict::Drop,
        false => Verdict::Pass,
    });
    assert_eq!(outcomes(&mut sim, 12, [claim(false)]), [Outcome::Unknown]);
    assert!(is_saved(outcomes(&mut sim, 5, [Request::act(ActionId(2), Action::Sail { cell }, false)])[0]));
    sim.intercept(|_, _, _, _| Verdict::Pass);
    assert_eq!(outcomes(&mut sim, 5, [claim(true)]), [Outcome::Refused { why: Refusal::LeftTheCell }]);
}

#[test]
fn a_high_id_is_not_called_taken_before_the_avatar_has_been_found() {
    let mut sim = world();
    assert!(is_saved(outcomes(&mut sim, 2, [say(FREE_IDS - 1, None, false)])[0]));
    sim.all_but(&[]).into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.restart(PLAYER);
    assert_eq!(outcomes(&mut sim, 9, [say(FREE_IDS, None, false)]), []);
    assert_eq!(outcomes(&mut sim, 3, []), [Outcome::Refused { why: Refusal::NotInPlay }]);
}

#[test]
fn each_of_many_crossings_into_a_frozen_cell_is_refused_with_the_reason() {
    let mut sim = Sim::story("peers.online = 30\nworld.cells_per_peer = 0.5");
    let journey = sim.journey();
    sim.destinations_majority(&journey).into_iter().for_each(|host| sim.crash(host, DiskFate::Kept));
    sim.run_for(secs(10));
    assert_eq!(sim.act(journey.traveller, journey.crossing.clone()), SILENT_DESTINATION);
    let crossings = [(); 20].map(|()| sim.send(journey.traveller, journey.crossing.clone()));
    sim.run_for(secs(11));
    let outcomes = crossings.map(|id| sim.outcome(journey.traveller, id));
    assert_eq!(outcomes, [Some(SILENT_DESTINATION); 20], "not all are refused for that reason");
}

/// Whether twenty sails at once, by turns to each of so many frozen cells, are all refused with the reason. Each of
/// those cells shares at most `shared` voters with the player's.
fn are_refused_on_the_way_to_frozen_cells(count: usize, shared: usize) -> bool {
    let mut sim = Sim::story("peers.online = 60\nworld.cells_per_peer = 0.5\nworld.cell_kb = 1");
    sim.judge();
    let spared = [sim.voters(sim.cell_of(PLAYER).unwrap()), vec![PLAYER]].concat();
    let is_afar = |cell: &CellId| {
        sim.voters(*cell).iter().filter(|voter| spared.contains(voter)).count() <= shared
            && sim.coordinator(*cell).is_none_or(|it| !spared.contains(&it))
    };
    let frozen = Vec::from_iter((0..30).map(CellId).filter(is_afar).take(count));
    assert_eq!(frozen.len(), count);
    for host in Vec::from_iter(frozen.iter().flat_map(|cell| sim.majority_of(*cell, &spared))) {
        sim.crash(host, DiskFate::Kept);
    }
    sim.run_for(secs(10));
    frozen.iter().for_each(|&cell| assert_eq!(sim.act(PLAYER, Action::Sail { cell }), SILENT_DESTINATION));
    let sails = Vec::from_iter((0..20).map(|nth| sim.send(PLAYER, Action::Sail { cell: frozen[nth % count] })));
    sim.run_for(secs(11));
    sails.into_iter().all(|id| sim.outcome(PLAYER, id) == Some(SILENT_DESTINATION))
}

#[test]
fn so_is_each_of_many_into_two_frozen_cells() {
    assert!(are_refused_on_the_way_to_frozen_cells(2, 0), "not all are refused for that reason");
}

#[test]
#[should_panic(expected = "known issue K78: not all are refused for that reason")]
fn so_is_each_of_many_into_six_frozen_cells() {
    assert!(are_refused_on_the_way_to_frozen_cells(6, 1), "known issue K78: not all are refused for that reason");
}

/// Each request has the same id and action, no nonce, and a connection of its own. Returns the last one's outcome.
fn on_new_connections(are_retries: &[bool]) -> Outcome {
    let mut sim = world();
    restart(&mut sim);
    let started = sim.now();
    sim.run_for(secs(10));
    let mut last = Vec::new();
    for (client, &retry) in (100..).map(peer::ClientId).zip(are_retries) {
        let (now, request) = (wire::Time(0) + (sim.now() - started), say(7, None, retry).encode());
        sim.tamper(PLAYER, |peer| peer.handle(now, peer::Input::Request(client, request)));
        last = outcomes(&mut sim, 3, []);
    }
    last[0]
}

#[test]
fn a_retry_without_a_nonce_is_not_told_saved_if_it_may_be_that_of_a_request_that_was_refused() {
    assert!(is_saved(on_new_connections(&[false, true])));
    assert_eq!(on_new_connections(&[false, false, true]), Outcome::Unknown);
}

#[test]
fn one_id_with_one_action_and_no_nonce_is_one_request_whoever_retries_it() {
    assert!(is_saved(on_new_connections(&[false, true, true])));
}
