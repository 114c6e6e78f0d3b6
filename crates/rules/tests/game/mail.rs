//! Letters.

use driftmoor_rules::limits::*;
use driftmoor_rules::*;
use wire::{CellId, PeerId, Rng};

use crate::island::*;

fn letter(sent: u64, text: &str) -> Letter {
    Letter { sent, text: text.into(), home: Some(CellId(sent as u32)), festival: None }
}

fn from(name: &str, letter: Letter) -> Action {
    Action::Letter { name: name.into(), letter, nonce: None }
}

fn received(cell: &Cell) -> Vec<Letter> {
    cell.friends_of(BOB).into_iter().flat_map(|friend| friend.received).collect()
}

#[test]
fn a_mailbox_keeps_the_last_letters_to_arrive_whatever_their_dates_and_however_often_they_come() {
    keeps_the_last_letters(show_all);
    under(18, || keeps_the_last_letters(|_| ()));
}

fn keeps_the_last_letters(after_each: fn(&mut dyn game::Cell)) {
    for seed in 0..50 {
        let all = Vec::from_iter((0..20).map(|n| letter(n, if n % 3 == 1 { "" } else { "hello" })));
        let (mut cell, mut all, mut arrived) = (Island::at(6).cell, [&all[..], &all].concat(), Vec::new());
        Rng::with_seed(seed).shuffle(&mut all);
        for letter in all {
            cell.receive(ADA, BOB, &from(&format!("Ada {}", letter.sent), letter.clone())).unwrap();
            after_each(&mut cell);
            if !arrived.contains(&letter) {
                arrived.push(letter);
            }
        }
        let last = arrived.last().unwrap().clone();
        assert_eq!(cell.friends_of(BOB)[0].name, format!("Ada {}", last.sent));
        arrived.retain(|letter| !letter.text.is_empty());
        arrived.drain(..arrived.len() - MAX_LETTERS);
        arrived.extend(Some(last).filter(|card| card.text.is_empty()));
        assert_eq!(received(&cell), arrived);
    }
}

#[test]
fn a_letter_that_was_thrown_away_does_not_come_again_and_its_twin_with_another_nonce_does() {
    let (mut cell, first) = (Island::at(6).cell, from("Ada", letter(1, "hello")));
    cell.receive(ADA, BOB, &first).unwrap();
    cell.receive(BOB, BOB, &Action::Forget { friend: ADA }).unwrap();
    cell.receive(ADA, BOB, &first).unwrap();
    assert_eq!(cell.friends_of(BOB), []);
    cell.receive(ADA, BOB, &Action::Letter { name: "Ada".into(), letter: letter(1, "hello"), nonce: Some(1) }).unwrap();
    assert_eq!(received(&cell).len(), 1);
}

#[test]
fn after_any_number_from_a_fast_clock_a_new_letter_arrives_and_no_old_one_comes_again() {
    outlasts_a_fast_clock(show_all);
    under(18, || outlasts_a_fast_clock(|_| ()));
}

fn outlasts_a_fast_clock(after_each: fn(&mut dyn game::Cell)) {
    let (mut cell, a_day) = (Island::at(6).cell, 86_400_000);
    let dates = Vec::from_iter((0..500).chain(a_day..a_day + 500));
    for &sent in &dates {
        cell.receive(ADA, BOB, &from("Ada", letter(sent, "hello"))).unwrap();
        after_each(&mut cell);
    }
    cell.receive(ADA, BOB, &from("Ada", letter(2000, "the clock is right again"))).unwrap();
    let before = received(&cell);
    assert_eq!(before.last().unwrap().sent, 2000);
    for sent in dates {
        let answer = cell.receive(ADA, BOB, &from("Ada", letter(sent, "hello")));
        assert!(matches!(answer, Ok(()) | Err(Breach::LetterTooOld)) && received(&cell) == before);
    }
    assert_eq!(cell.receive(ADA, BOB, &from("Ada", letter(7, "never had"))), Err(Breach::LetterTooOld));
}

#[test]
fn the_receipts_of_forgotten_friends_are_bounded_and_blur_only_their_owners_mailbox() {
    let (mut cell, hello) = (Island::at(6).cell, from("Somebody", letter(1, "hello")));
    cell.receive(ADA, BOB, &hello).unwrap();
    cell.receive(BOB, BOB, &Action::Forget { friend: ADA }).unwrap();
    let stranger = |n: u64| PeerId(wire::Hash::of(&n.to_le_bytes()).0);
    let mut size_after = |strangers: std::ops::Range<u64>| {
        for n in strangers {
            cell.receive(stranger(n), CYD, &from("Somebody", letter((1 << 40) + n, "hello"))).unwrap();
            cell.receive(CYD, CYD, &Action::Forget { friend: stranger(n) }).unwrap();
        }
        game::Cell::save(&mut cell).state.len()
    };
    assert_eq!(size_after(0..4200), size_after(4200..4300));
    for n in 0..200 {
        _ = cell.receive(stranger(n), CYD, &from("Somebody", letter((1 << 40) + n, "hello")));
    }
    cell.receive(ADA, BOB, &hello).unwrap();
    assert_eq!((cell.friends_of(CYD), cell.friends_of(BOB)), (vec![], vec![]));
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
    let forged = Action::KeepCopy { friend: ADA, name: "Ada".into(), letter: letter(2, "I owe you"), nonce: None };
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

fn show_all(cell: &mut dyn game::Cell) {
    cell.letters_to(BOB).into_iter().for_each(|letter| cell.mark_shown(BOB, letter.hash));
}

#[test]
fn a_letter_stays_until_it_is_shown_and_a_writer_is_refused_only_for_eight_that_are_known_to_be_unread() {
    for seed in 0..40 {
        let (mut rng, mut cell): (_, Box<dyn game::Cell>) =
            (Rng::with_seed(seed), Box::new(Island::at(6).cell.under(18)));
        let write = |cell: &mut dyn game::Cell, rng: &mut Rng, text| {
            let action =
                Action::Letter { name: "Ada".into(), letter: letter(rng.u64(..30), text), nonce: Some(rng.u64(..)) };
            cell.receive(ADA, BOB, &wire::encode(&action))
        };
        (0..seed % 10).for_each(|_| write(&mut *cell, &mut rng, "old").unwrap());
        cell.upgrade(wire::Tick(0), &mut Default::default());
        // Each with whether it came after the upgrade.
        let mut unshown = Vec::from_iter(cell.letters_to(BOB).into_iter().map(|it| (it.hash, false)));
        let mut all = Vec::from_iter(unshown.iter().map(|(hash, _)| *hash));
        for _ in 0..200 {
            match rng.u8(..10) {
                0 => cell = game::Game::load(&Driftmoor, &cell.save()).unwrap(),
                1 => write(&mut *cell, &mut rng, "").unwrap(),
                2 | 3 => {
                    let Some(&shown) = rng.choice(&all) else { continue };
                    cell.mark_shown(BOB, shown);
                    unshown.drain(..unshown.iter().position(|it| it.0 == shown).map_or(0, |at| at + 1));
                }
                _ if unshown.iter().filter(|it| it.1).count() == MAX_LETTERS => {
                    assert_eq!(write(&mut *cell, &mut rng, "new"), Err(Breach::MailboxFull.into()))
                }
                _ => {
                    write(&mut *cell, &mut rng, "new").unwrap();
                    all.push(cell.letters_to(BOB).last().unwrap().hash);
                    unshown.push((all[all.len() - 1], true));
                }
            }
            let kept = cell.letters_to(BOB);
            assert!(unshown.iter().all(|(hash, _)| kept.iter().any(|it| it.hash == *hash)), "seed {seed}");
            assert!(kept.len() <= 2 * MAX_LETTERS);
        }
        show_all(&mut *cell);
        write(&mut *cell, &mut rng, "last").unwrap();
        assert_eq!(cell.letters_to(BOB).len(), MAX_LETTERS);
    }
}

fn rebased_cell() -> Cell {
    let mut island = Island::at(6);
    island.take_up_the_base();
    island.cell
}

fn friends_after_the_update_of_one_who_was_forgotten() -> usize {
    let (mut cell, update) = (rebased_cell(), |sent| Letter { festival: Some(CellId(0)), ..letter(sent, "") });
    cell.receive(ADA, BOB, &from("Ada", letter(1, ""))).unwrap();
    cell.receive(ADA, BOB, &from("Adele", update(2))).unwrap();
    assert_eq!(cell.friends_of(BOB)[0].name, "Adele");
    cell.receive(BOB, BOB, &Action::Forget { friend: ADA }).unwrap();
    cell.receive(ADA, BOB, &from("Addie", update(3))).unwrap();
    let friends = cell.friends_of(BOB).len();
    cell.receive(ADA, BOB, &from("Ada", letter(4, ""))).unwrap();
    assert_eq!(cell.friends_of(BOB)[0].name, "Ada");
    friends
}

#[test]
fn an_update_renames_a_friend_and_brings_back_none_who_was_forgotten() {
    assert_eq!(friends_after_the_update_of_one_who_was_forgotten(), 0);
}

#[test]
fn an_answer_befriends_unless_its_writer_was_forgotten() {
    let answer = from("Ada", Letter { festival: Some(CellId(1)), ..letter(2, "") });
    let card = Action::KeepCopy { friend: ADA, name: "Ada".into(), letter: letter(1, ""), nonce: None };
    let forget = Action::Forget { friend: ADA };
    for (before, answers) in [(vec![], 1), (vec![&card], 1), (vec![&card, &forget], 0)] {
        let mut cell = rebased_cell();
        for action in before {
            cell.receive(BOB, BOB, action).unwrap();
        }
        cell.receive(ADA, BOB, &answer).unwrap();
        assert_eq!((cell.friends_of(BOB).len(), received(&cell).len()), (answers, answers));
    }
}

#[test]
fn nor_does_it_in_a_cell_that_was_stored_under_rules_18() {
    assert_eq!(under(18, friends_after_the_update_of_one_who_was_forgotten), 0);
}

#[test]
fn no_unread_letter_is_pushed_out_though_a_coordinator_logs_each_unjudged() {
    let mut cell = under(18, rebased_cell);
    let mut taken = Vec::from_iter((0..10).map(|sent| letter(sent, "hello")));
    taken.retain(|it| cell.receive(ADA, BOB, &from("Ada", it.clone())).is_ok());
    assert_eq!((taken.len(), received(&cell)), (MAX_LETTERS, taken));
}

/// Ada's letter to Bob as a release without seals posts it, and as a later one does.
fn unsealed_and_sealed(sent: u64, text: &str, nonce: u64) -> [Action; 2] {
    let unsealed = Action::Letter { name: "Ada".into(), letter: letter(sent, text), nonce: Some(nonce) };
    let sealed = game::Game::seal(&Driftmoor, wire::encode(&unsealed), &seal()).unwrap();
    [unsealed, wire::decode(&sealed).unwrap()]
}

fn seal() -> wire::Seal {
    let identity = wire::Identity::from_secret([1; 32]);
    wire::Seal::between(&identity, identity.id()).unwrap()
}

/// Bob has had this many letters, dated and numbered from 0, before there were seals.
fn updated_after(letters: u64) -> Cell {
    let mut island = under(19, || Island::at(6));
    for sent in 0..letters {
        island.cell.receive(ADA, BOB, &unsealed_and_sealed(sent, "hello", sent)[0]).unwrap();
    }
    island.take_up_the_base();
    island.cell
}

#[test]
fn a_letter_that_is_repeated_after_the_update_is_confirmed_and_takes_no_second_place() {
    for letters in [1, MAX_LETTERS as u64] {
        let mut cell = updated_after(letters);
        let before = received(&cell);
        for sent in 0..letters {
            assert_eq!(cell.receive(ADA, BOB, &unsealed_and_sealed(sent, "hello", sent)[1]), Ok(()));
        }
        assert_eq!(received(&cell), before);
    }
}

#[test]
fn nor_does_it_come_again_once_it_was_thrown_away_or_pushed_out() {
    let (mut forgetful, mut busy) = (updated_after(1), updated_after(1));
    forgetful.receive(BOB, BOB, &Action::Forget { friend: ADA }).unwrap();
    for sent in 1..=MAX_LETTERS as u64 {
        show_all(&mut busy);
        busy.receive(ADA, BOB, &unsealed_and_sealed(sent, "hello", sent)[1]).unwrap();
    }
    for mut cell in [forgetful, busy] {
        let before = cell.friends_of(BOB);
        assert_eq!(cell.receive(ADA, BOB, &unsealed_and_sealed(0, "hello", 0)[1]), Err(Breach::LetterTooOld));
        assert_eq!(cell.friends_of(BOB), before);
    }
}

#[test]
fn another_letter_of_the_same_date_arrives_once() {
    let mut cell = updated_after(1);
    for _ in 0..2 {
        cell.receive(ADA, BOB, &unsealed_and_sealed(0, "hello", 9)[1]).unwrap();
        cell.receive(ADA, BOB, &unsealed_and_sealed(0, "goodbye", 0)[1]).unwrap();
    }
    assert_eq!(received(&cell).len(), 3);

    // Among letters from after the update, a clock that stands still does no harm.
    let mut cell = updated_after(0);
    for nonce in 0..3 * MAX_LETTERS as u64 {
        cell.receive(ADA, BOB, &unsealed_and_sealed(0, "hello", nonce)[1]).unwrap();
        show_all(&mut cell);
    }
}
