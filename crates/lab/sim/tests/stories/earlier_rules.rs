//! Worlds that were stored under earlier rules, which move to the base with no order.

use api::{Amendment, Outcome, Reply, Request};
use driftmoor_sim::Sim;
use game::{Concern, Game, Intent, Saved};
use rules::{Action, Driftmoor};
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{ActionId, Bytes, CellId, Malformed, PlayerId, RulesId, Tick, World};

use crate::orders::planks_in;
use crate::requests::{PLAYER, look, outcomes, tell, world_of};
use crate::telling::secs;

/// Driftmoor, as far as these stories need it, with no later rules than those of this version.
struct Release(u16);

macro_rules! as_driftmoor {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $name(&self, $($argument: $type),*) -> $result {
            Driftmoor.$name($($argument),*)
        }
    )*};
}

impl Game for Release {
    fn id(&self) -> RulesId {
        Driftmoor.earlier()[self.earlier().len()]
    }

    fn earlier(&self) -> &[RulesId] {
        &Driftmoor.earlier()[..usize::from(self.0 - 17)]
    }

    fn base(&self) -> RulesId {
        if self.0 == 17 { self.id() } else { Driftmoor.first_base() }
    }

    as_driftmoor! {
        create(world: &World, cell: CellId) -> Box<dyn game::Cell>;
        load(saved: &Saved) -> Result<Box<dyn game::Cell>, Malformed>;
        load_view(view: &[u8]) -> Result<Box<dyn game::View>, Malformed>;
        avatar(player: PlayerId, name: &str) -> Bytes;
        inspect(action: &[u8]) -> Result<Intent, Malformed>;
        follow(player: PlayerId, private: &mut Bytes, tick: Tick, event: &[u8]) -> Concern;
        answers(event: &[u8], action: &[u8]) -> bool;
        read_tables(in_force: &[u8], text: &str) -> Result<game::Tables, String>;
        letters(private: &[u8]) -> Vec<game::Letter>;
    }
}

/// The first stands for any game on the first platform.
pub fn under_rules_18_and_the_latest() -> impl Iterator<Item = Sim> {
    [&Release(18) as &dyn Game, &Driftmoor].into_iter().map(world_of)
}

pub fn under_rules_18() -> Sim {
    world_of(&Release(18))
}

/// Each peer in turn loses power, and starts again with this release.
pub fn update_all(sim: &mut Sim, seconds_apart: u64) {
    for peer in (0..5).map(PeerNo) {
        sim.install(peer, &Driftmoor);
        sim.crash(peer, DiskFate::UnsyncedLost);
        sim.restart(peer);
        sim.run_for(secs(seconds_apart));
    }
    sim.run_for(secs(60));
}

fn saves(sim: &mut Sim, action: Action) {
    let id = ActionId(look(sim).last_action.0 + 1);
    let outcomes = outcomes(sim, 12, [Request::act(id, action.clone(), false)]);
    assert!(matches!(outcomes[..], [Outcome::Saved { .. }]), "{action:?}: {outcomes:?}");
}

fn ask_founder(sim: &mut Sim, request: Request) -> Vec<Reply> {
    sim.take_replies(FOUNDER);
    sim.tell(FOUNDER, request.encode());
    sim.run_for(secs(15));
    sim.take_replies(FOUNDER).into_iter().map(|reply| reply.decode::<api::Driftmoor>()).collect()
}

fn is_ordered(sim: &mut Sim, amendment: Amendment) -> bool {
    let replies = ask_founder(sim, Request::Order { tag: 1, amendment, dry_run: false });
    replies.iter().any(|reply| matches!(reply, Reply::Ordered { .. }))
}

fn moves_by_itself(release: &'static Release, is_patched: bool, seconds_apart: u64) {
    let mut sim = world_of(release);
    assert!(!is_patched || is_ordered(&mut sim, planks_in(16)));
    saves(&mut sim, Action::Gather { node: None });
    let first = look(&mut sim).cell;
    let cells = Vec::from_iter((0..sim.population().world().cells).map(CellId).filter(|&it| it != first));
    saves(&mut sim, Action::Sail { cell: cells[0] });
    let before = look(&mut sim);
    assert_eq!((before.view.rules, before.view.catalog != *rules::Overrides::NONE), (release.0, is_patched));
    // The peers stop with this traveller on its way.
    let id = ActionId(before.last_action.0 + 1);
    sim.tell(PLAYER, Request::act(id, Action::Sail { cell: cells[1] }, false).encode());
    sim.run_for(secs(1) / 10);

    update_all(&mut sim, seconds_apart);
    for &cell in cells[2..].iter().chain([&first, &cells[0], &cells[1]]) {
        saves(&mut sim, Action::Sail { cell });
        let scene = look(&mut sim);
        assert_eq!((scene.cell, scene.view.rules), (cell, rules::base().version));
        assert_eq!((&scene.view.catalog, &scene.satchel.items), (&before.view.catalog, &before.satchel.items));
    }
    let status = |reply| if let Reply::Status { status, .. } = reply { Some(status) } else { None };
    let status = tell(&mut sim, 3, [Request::Status { tag: 2 }]).into_iter().find_map(status).unwrap();
    assert_eq!((status.in_force.order, status.in_force.rules), (is_patched.into(), rules::base().version));
    assert_eq!(status.alarms, []);
}

#[test]
fn a_world_of_rules_17_moves_to_the_base_by_itself() {
    moves_by_itself(&Release(17), false, 0);
}

#[test]
fn so_does_one_of_rules_18_with_or_without_a_patch() {
    moves_by_itself(&Release(18), false, 20);
    moves_by_itself(&Release(18), true, 0);
}

#[test]
fn and_one_that_was_ordered_to_rules_19() {
    moves_by_itself(&Release(19), false, 0);
    moves_by_itself(&Release(19), true, 20);
}

#[test]
fn a_patch_that_slows_a_building_needs_no_release_in_a_world_that_was_ordered_about_under_rules_18() {
    let mut sim = under_rules_18();
    assert!(is_ordered(&mut sim, planks_in(16)));
    update_all(&mut sim, 0);
    let tables = planks_in(16).tables.map(|it| it.replace("every = ", "every = 1"));
    assert!(is_ordered(&mut sim, Amendment { tables, ..Amendment::default() }));
}

/// That game has no `check_length`.
#[test]
fn an_action_that_is_too_long_for_any_game_is_refused_at_once() {
    let action = rules::Action::Say { text: "x".repeat(30_000) };
    let request = api::Request::act(wire::ActionId(1), action, false);
    let replies = crate::requests::tell(&mut under_rules_18(), 1, [request]);
    let outcome = api::Outcome::Refused { why: api::Refusal::TooLong };
    assert!(replies.contains(&api::Reply::Outcome { id: wire::ActionId(1), outcome }), "{replies:?}");
}
