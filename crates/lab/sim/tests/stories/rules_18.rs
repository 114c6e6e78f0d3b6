//! A world that has yet to be ordered to rules 19.

use api::Amendment;
use driftmoor_sim::Sim;
use game::{Concern, Game, Intent, Saved};
use rules::Driftmoor;
use stage::PeerNo;
use wire::{Bytes, CellId, Malformed, PlayerId, RulesId, Tick, World};

use crate::orders::orders;
use crate::requests::world_of;

/// Driftmoor, as far as letters need it, with no later rules than those.
struct Rules18;

macro_rules! as_driftmoor {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $name(&self, $($argument: $type),*) -> $result {
            Driftmoor.$name($($argument),*)
        }
    )*};
}

impl Game for Rules18 {
    fn id(&self) -> RulesId {
        rules::BASE
    }

    as_driftmoor! {
        create(world: &World, cell: CellId) -> Box<dyn game::Cell>;
        load(saved: &Saved) -> Result<Box<dyn game::Cell>, Malformed>;
        load_view(view: &[u8]) -> Result<Box<dyn game::View>, Malformed>;
        avatar(player: PlayerId, name: &str) -> Bytes;
        inspect(action: &[u8]) -> Result<Intent, Malformed>;
        follow(player: PlayerId, private: &mut Bytes, tick: Tick, event: &[u8]) -> Concern;
        answers(event: &[u8], action: &[u8]) -> bool;
        letters(private: &[u8]) -> Vec<game::Letter>;
    }
}

pub fn under_rules_18_and_the_latest() -> impl Iterator<Item = Sim> {
    [&Rules18 as &dyn Game, &Driftmoor].into_iter().map(world_of)
}

pub fn under_rules_18() -> Sim {
    world_of(&Rules18)
}

#[test]
fn a_patch_that_slows_a_building_is_refused_until_the_release_is_ordered() {
    let (mut sim, founder) = (Sim::story(""), PeerNo(0));
    let tables = Some(Driftmoor.write_tables(&[]).replace("every = ", "every = 1"));
    let slower = Amendment { tables, ..Amendment::default() };
    assert!(!orders(&mut sim, founder, slower.clone()));
    assert!(orders(&mut sim, founder, Amendment { release: Some(true), ..slower }));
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
