//! Letters.

use driftmoor_rules::limits::*;
use driftmoor_rules::*;
use wire::{CellId, PeerId, Rng};

use crate::island::*;

fn letter(sent: u64, text: &str) -> Letter {
    Letter { sent, text: text.into(), home: Some(CellId(sent as u32)), festival: None }
}

fn from(name: &str, letter: Letter) -> Action {
    Action::Letter { name: name.into(), letter }
}

#[test]
fn letters_in_any_order_and_any_number_of_times_give_one_mailbox() {
    let all =
        Vec::from_iter((0..20).map(|n| from(&format!("Ada {n}"), letter(n, if n % 3 == 1 { "" } else { "hello" }))));
    let mailbox = |seed| {
        let (mut cell, mut all) = (Island::at(6).cell, [&all[..], &all].concat());
        Rng::with_seed(seed).shuffle(&mut all);
        all.iter().for_each(|action| cell.receive(ADA, BOB, action).unwrap());
        cell.friends_of(BOB)
    };
    assert!((1..50).all(|seed| mailbox(seed) == mailbox(0)));
    let [PenFriend { name, received, .. }] = &mailbox(0)[..] else { panic!() };
    assert_eq!((name.as_str(), received.len(), received.last()), ("Ada 19", MAX_LETTERS + 1, Some(&letter(19, ""))));
}

#[test]
fn only_its_owner_sees_a_mailbox_or_throws_anything_out_of_it() {
    let mut cell = Island::at(6).cell;
    cell.receive(ADA, BOB, &from("Ada", letter(1, "Dear Bob"))).unwrap();
    let reads = |player| {
        let (view, private) = game::Cell::glimpse(&cell, player).unwrap();
        [view, private].concat().windows(8).any(|bytes| bytes == b"Dear Bob")
    };
    assert_eq!([BOB, CYD].map(reads), [true, false]);
    let forged = Action::KeepCopy { friend: ADA, name: "Ada".into(), letter: letter(2, "I owe you") };
    for action in [forged, Action::Forget { friend: ADA }] {
        assert_eq!(cell.receive(CYD, BOB, &action), Err(Breach::Malformed));
        cell.receive(BOB, BOB, &action).unwrap();
    }
    assert_eq!(cell.friends_of(BOB), []);
}

#[test]
fn a_full_mailbox_turns_strangers_away_and_not_friends() {
    let (mut cell, hello) = (Island::at(6).cell, from("Somebody", letter(1, "hello")));
    let taken = (10..100).filter(|byte| cell.receive(PeerId([*byte; 32]), BOB, &hello).is_ok()).count();
    assert_eq!((taken, cell.receive(ADA, BOB, &hello)), (MAX_CORRESPONDENTS, Err(Breach::MailboxFull)));
    cell.receive(PeerId([10; 32]), BOB, &from("Somebody", letter(2, "again"))).unwrap();
}
