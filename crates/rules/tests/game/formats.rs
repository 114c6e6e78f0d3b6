//! How the game looks in postcard and in JSON.

use std::fmt::Debug;

use driftmoor_rules::*;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;
use wire::{CellId, Hash, PeerId, Rng, World, decode, encode};

use crate::careless::{careless, play, settle, toil};
use crate::island::*;

fn survives<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: &T) {
    assert_eq!(decode::<T>(&encode(value)).as_ref(), Ok(value));
    assert_eq!(&serde_json::from_str::<T>(&serde_json::to_string(value).unwrap()).unwrap(), value);
}

#[test]
fn everything_survives_both_encodings() {
    let mut rng = Rng::with_seed(1);
    survives(catalog());
    for island in play(1, 4000).into_iter().chain([settle(1, 4000), toil(1, 1000, true)]) {
        survives(&(island.cell.clone(), island.cell.ledger(), island.history.clone()));
        for player in island.cell.ledger().avatars {
            survives(&Vec::from_iter((0..100).map(|_| careless(&island, player, &mut rng))));
        }
    }
}

#[test]
fn json_uses_names_that_a_person_can_write() {
    let action = |json| serde_json::from_value::<Action>(json).map_err(|error| error.to_string());
    let item = ItemId { cell: CellId(12), serial: 345 };
    assert_eq!(action(json!({"pick_up": {"item": "12.345"}})), Ok(Action::PickUp { item }));
    assert_eq!(action(json!({"gather": {}})), Ok(Action::Gather { node: None }));
    assert_eq!(action(json!({"craft": {"kind": "plank"}})), Ok(Action::Craft { kind: kind("plank") }));
    assert!(action(json!({"craft": {"kind": "Plank"}})).unwrap_err().contains("Choose from: driftwood, "));
}

#[test]
fn a_kind_that_is_not_in_the_catalog_does_not_decode() {
    assert!(decode::<Kind>(&[Kind::all().len() as u8]).is_err());
}

#[test]
fn an_untouched_cell_is_a_few_dozen_bytes_and_keeps_no_secret() {
    let cell =
        |secret| encode(&Cell::new(&World { sandbox: true, ..World::new(secret, u64::MAX, 200_000) }, CellId(199_999)));
    assert_eq!(cell([1; 32]), cell([2; 32]));
    assert_eq!(cell([1; 32]).len(), 70);
}

#[test]
fn an_avatar_costs_about_fifty_bytes_in_the_view_or_out_of_it() {
    let (mut cell, mut out) = (Cell::new(&world(), CellId(6)), Effects::default());
    for byte in 0..200 {
        cell.arrive(Avatar::new(PeerId([byte; 32]), ""), CellId(0), None, byte < 100, &mut out);
    }
    assert!(encode(&cell.view()).len() < 100 * 55);
    assert!(encode(&cell).len() < 100 * 55 + 200 * 53);
}

/// Programs that gave different events for one log would fork the world, and only the rules' id keeps them apart.
#[test]
fn the_rules_do_not_change_without_their_version() {
    let schema = formats::Schema::default()
        .with::<Cell>()
        .with::<Action>()
        .with::<Event>()
        .with::<Inscription>()
        .with::<Private>();
    let history = random_play();
    formats::check!("game", limits::RULES_VERSION, format!("{schema}\nrules {}\nrandom play {history:.16}\n", id()));
}

/// The hash is the one that the release of those rules recorded. It is never renewed.
#[test]
fn play_under_rules_18_comes_to_the_bytes_that_it_did() {
    assert_eq!(format!("{:.16}", under(18, random_play)), "42404764ae0b6277");
}

/// Nor is this one.
#[test]
fn play_under_rules_19_comes_to_the_bytes_that_it_did() {
    assert_eq!(format!("{:.16}", under(19, random_play)), "ebbabc9b5c9e6f45");
}

/// Nor this one.
#[test]
fn play_under_rules_20_comes_to_the_bytes_that_it_did() {
    assert_eq!(format!("{:.16}", under(20, random_play)), "b9c01f7f1effb3a7");
}

fn random_play() -> Hash {
    Hash::of(&encode(&(
        play(1, 4000).map(|island| (island.history, island.cell)),
        settle(1, 4000).history,
        toil(1, 1000, true).history,
    )))
}
