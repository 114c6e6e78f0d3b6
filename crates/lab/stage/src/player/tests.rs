use wire::{CellId, Data, Epoch, PeerId, Tick, Version};

use super::*;
use crate::{Overrides, Scenario};

const ME: PlayerId = PeerId([1; 32]);

fn second(n: u64) -> Time {
    Time(n * 1_000_000)
}

fn population(rate: f64) -> Population {
    let text = format!("players = {{ actions_per_s = {rate}, mix.walk = 1 }}");
    Population::new(&Scenario::parse(&text, Overrides::default()).unwrap())
}

fn view(cell: u32) -> Reply {
    let cell = CellId(cell);
    let scene = Scene {
        friends: Vec::new(),
        cell,
        epoch: Epoch(1),
        version: Version(7),
        tick: Tick(0),
        stale: None,
        coordinator: None,
        voters: Vec::new(),
        view: rules::Cell::new(population(0.0).world(), cell).view(),
        satchel: rules::Satchel::default(),
        mural: Data::default(),
        last_action: ActionId(40),
    };
    Reply::View { scene: Box::new(scene) }
}

fn playing(rate: f64) -> Player {
    let mut player = Player::new(&population(rate), PeerNo(0), ME);
    player.start(Time(0));
    player.hear(Time(0), &view(1), &mut Vec::new());
    player
}

/// The actions that it sends by `now`, and whether each is a retry.
fn acts(player: &mut Player, now: Time) -> Vec<(u64, bool)> {
    let mut moves = Vec::new();
    player.wake(now, &mut moves);
    let act = |play| match play {
        Move::Send { request: Request::Act { id, retry, .. }, .. } | Move::Probe(Request::Act { id, retry, .. }) => {
            Some((id.0, retry))
        }
        _ => None,
    };
    moves.into_iter().filter_map(act).collect()
}

#[test]
fn actions_fall_due_at_their_rate_without_any_answer_and_ids_follow_the_scene() {
    let sent = acts(&mut playing(2.0), second(1000));
    assert!(sent.len().abs_diff(2000) < 150 && sent.iter().zip(41..).all(|(act, id)| *act == (id, false)));
}

#[test]
fn only_the_first_two_seconds_of_a_crossing_are_skipped() {
    let mut player = playing(50.0);
    player.act(Time(0), Action::Sail { cell: CellId(2) }, &mut Vec::new());
    assert!(acts(&mut player, Time(1_999_999)).is_empty() && !acts(&mut player, second(3)).is_empty());
}

#[test]
fn after_a_restart_it_resumes_names_the_cells_that_it_saw_and_retries_what_was_unanswered() {
    let (mut player, mut moves) = (playing(0.0), Vec::new());
    player.hear(Time(0), &view(2), &mut moves);
    player.act(Time(0), Action::Gather { node: None }, &mut Vec::new());
    player.disconnected();
    player.connected(second(1), &mut moves);
    let at = |cell| Position { cell: CellId(cell), version: Version(7) };
    let request = Request::Subscribe { resume: Some(at(2)), seen: vec![at(1)] };
    assert_eq!(moves, [Move::Send { due: second(1), request }]);
    player.hear(second(2), &Reply::Resumed { cell: CellId(2), version: Version(7), through: Version(7) }, &mut moves);
    assert_eq!(acts(&mut player, second(2)), [(41, true)]);
}

#[test]
fn probes_go_on_until_one_is_saved() {
    let mut player = playing(0.0);
    player.probe(Time(0));
    assert_eq!([acts(&mut player, Time(0)), acts(&mut player, Time(250_000))], [[(41, false)], [(42, false)]]);
    let outcome = Outcome::Saved { cell: CellId(1), version: Version(8) };
    player.hear(Time(300_000), &Reply::Outcome { id: ActionId(41), outcome }, &mut Vec::new());
    assert_eq!(player.next_wake(), Time::NEVER);
}
