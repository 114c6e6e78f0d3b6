//! Orders that are given at once, in ignorance of each other, or while the root cannot commit.

use std::time::Duration;

use api::{Amendment, Moderation, Reply, Request};
use driftmoor_sim::{Sim, Verdict};
use stage::scenario::{Direction, DiskFate};
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Identity, KeyText};

use crate::bans::moderate;
use crate::forgeries::is_of_kind;
use crate::orders::{orders, planks_in, ticks_of_a_plank, update};
use crate::telling::{Telling, secs};

const ROOT: CellId = CellId(0);
pub const DEPUTY: PeerNo = PeerNo(4);
pub const TAG: api::Tag = 1 << 30;

pub fn studio() -> Sim {
    let mut sim = Sim::story("peers.online = 5");
    let deputies = Some(vec![sim.id(DEPUTY)]);
    assert!(orders(&mut sim, FOUNDER, Amendment { deputies, ..Amendment::default() }));
    sim.run_for(secs(15));
    sim
}

pub fn tables(sim: &mut Sim, peer: PeerNo) -> String {
    let Reply::Read { data, .. } = sim.ask(peer, |tag| Request::Tables { tag }) else { panic!("no tables") };
    String::from_utf8_lossy(&data.0).into()
}

pub fn adding(design: &str, about: &str) -> Amendment {
    let row = format!("designs = [{{ id = '{design}', about = '{about}', any = 1, holds = 9, size = 3 }},");
    let text = planks_in(15).tables.unwrap().replacen("designs = [", &row, 1);
    assert!(text.contains(&row));
    Amendment { tables: Some(text), ..Amendment::default() }
}

pub fn release() -> Amendment {
    Amendment { release: Some(true), ..Amendment::default() }
}

fn begin(sim: &mut Sim, peer: PeerNo, amendment: Amendment) {
    sim.request(peer, Request::Order { tag: TAG, amendment, dry_run: false });
}

pub fn is_confirmed(sim: &Sim, peer: PeerNo) -> bool {
    sim.was_told(peer, wire::Time(0), |reply| matches!(reply, Reply::Ordered { tag: TAG, .. }))
}

fn is_refused(sim: &Sim, peer: PeerNo) -> bool {
    let says_so = |reply: &Reply| matches!(reply, Reply::Error { message, .. } if message.starts_with("nothing was"));
    sim.was_told(peer, wire::Time(0), says_so)
}

#[track_caller]
fn assert_answer_is_true(sim: &mut Sim, signer: PeerNo, design: &str) {
    for peer in sim.peers() {
        let holds = tables(sim, peer).contains(design);
        assert!(if holds { !is_refused(sim, signer) } else { !is_confirmed(sim, signer) }, "{design} at {peer}");
    }
}

pub fn name_recovery_key(sim: &mut Sim) -> KeyText {
    let key = KeyText::of(&Identity::from_secret([1; 32]));
    moderate(sim, FOUNDER, Moderation::NameRecoveryKey { key: key.clone() }).unwrap();
    key
}

#[test]
fn a_founder_who_is_just_back_keeps_the_patch_that_she_missed() {
    let mut sim = studio();
    let cut = sim.partition(&[FOUNDER], Direction::Both);
    sim.run_for(secs(5));
    assert!(orders(&mut sim, DEPUTY, adding("barrel", "Round.")));
    sim.run_for(secs(20));
    sim.intercept(|_, _, _, packet| if is_of_kind(packet, "Message Order") { Verdict::Drop } else { Verdict::Pass });
    sim.mend(cut);
    sim.gets_through(30, FOUNDER);
    let player = sim.id(PeerNo(2));
    moderate(&mut sim, FOUNDER, Moderation::Appoint { player }).unwrap();
    assert!(tables(&mut sim, FOUNDER).contains("barrel"));
}

#[test]
fn of_two_patches_at_once_only_one_that_holds_is_confirmed_whenever_the_roots_coordinator_is_cut_off() {
    for cut_after in [None, Some(30), Some(90), Some(150), Some(210), Some(270), Some(400)] {
        let mut sim = studio();
        let coordinator = sim.coordinator(ROOT).unwrap();
        let patches = [(FOUNDER, "hamper"), (DEPUTY, "barrel")];
        patches.into_iter().for_each(|(signer, design)| begin(&mut sim, signer, adding(design, "Roomy.")));
        if let Some(millis) = cut_after {
            sim.run_for(Duration::from_millis(millis));
            let cut = sim.partition(&[coordinator], Direction::Both);
            sim.run_for(secs(15));
            sim.mend(cut);
        }
        sim.run_for(secs(40));
        patches.into_iter().for_each(|(signer, design)| assert_answer_is_true(&mut sim, signer, design));
        assert!(is_confirmed(&sim, FOUNDER) || is_confirmed(&sim, DEPUTY) || cut_after.is_some());
    }
}

#[test]
fn a_release_undoes_no_patch_that_is_given_at_the_same_time() {
    for lead in [0, 60, 150, 400] {
        let mut sim = studio();
        sim.peers().for_each(|peer| update(&mut sim, peer));
        sim.run_for(secs(10));
        begin(&mut sim, FOUNDER, release());
        sim.run_for(Duration::from_millis(lead));
        begin(&mut sim, DEPUTY, adding("barrel", "Round."));
        sim.run_for(secs(30));
        assert_answer_is_true(&mut sim, DEPUTY, "barrel");
        let in_force = sim.status(DEPUTY).in_force;
        assert_eq!((in_force.rules, in_force.deputies), (next::RULES.version, vec![sim.id(DEPUTY)]));
        assert!(is_confirmed(&sim, FOUNDER) && orders(&mut sim, DEPUTY, adding("barrel", "Rounder.")));
    }
}

#[test]
fn tables_that_would_undo_a_patch_are_refused_until_their_signer_has_seen_it() {
    let mut sim = studio();
    assert!(orders(&mut sim, DEPUTY, planks_in(16)));
    sim.run_for(secs(15));
    assert!(!orders(&mut sim, FOUNDER, adding("hamper", "Roomy.")));
    assert_eq!(ticks_of_a_plank(&mut sim, FOUNDER), 16);
    tables(&mut sim, FOUNDER);
    assert!(orders(&mut sim, FOUNDER, adding("hamper", "Roomy.")));
}

fn file(text: &str, from: &str, to: &str) -> Amendment {
    assert!(text.contains(from));
    Amendment { tables: Some(text.replacen(from, to, 1)), ..Amendment::default() }
}

#[test]
fn so_they_are_after_a_restart_after_a_look_at_the_later_ones_and_on_another_machine() {
    let mut sim = studio();
    let [hers, his] = [FOUNDER, DEPUTY].map(|peer| tables(&mut sim, peer));
    assert!(orders(&mut sim, DEPUTY, file(&his, "\"Rope\"", "\"Cord\"")));
    sim.run_for(secs(15));
    sim.crash(FOUNDER, DiskFate::Kept);
    sim.restart(FOUNDER);
    sim.gets_through(30, FOUNDER);
    let unnamed = hers.rsplit_once("# Keep").unwrap().0;
    assert!(!orders(&mut sim, FOUNDER, file(unnamed, "\"Plank\"", "\"Board\"")));
    let later = tables(&mut sim, FOUNDER);
    assert!(!orders(&mut sim, FOUNDER, file(&hers, "\"Plank\"", "\"Board\"")));

    // One file can be edited again and again, and can undo what it has done itself.
    for name in ["\"Board\"", "\"Beam\"", "\"Plank\"", "\"Slat\""] {
        assert!(orders(&mut sim, FOUNDER, file(&later, "\"Plank\"", name)));
        assert!(tables(&mut sim, FOUNDER).contains(name));
    }
    assert!(!orders(&mut sim, DEPUTY, file(&later, "\"Cord\"", "\"Twine\"")));
}

#[test]
fn a_file_that_is_edited_again_does_not_undo_a_patch_that_took_its_first_edit_back() {
    let mut sim = studio();
    let hers = tables(&mut sim, FOUNDER).replacen("\"Plank\"", "\"Board\"", 1);
    assert!(orders(&mut sim, FOUNDER, file(&hers, "", "")));
    sim.run_for(secs(15));
    let his = tables(&mut sim, DEPUTY);
    assert!(orders(&mut sim, DEPUTY, file(&his, "\"Board\"", "\"Plank\"")));
    sim.run_for(secs(15));
    assert!(!orders(&mut sim, FOUNDER, file(&hers, "\"Rope\"", "\"Cord\"")));
    let later = tables(&mut sim, FOUNDER);
    assert!(!orders(&mut sim, FOUNDER, file(&hers, "\"Rope\"", "\"Cord\"")));
    assert!(orders(&mut sim, FOUNDER, file(&later, "\"Plank\"", "\"Board\"")));
}

#[test]
fn one_file_can_be_edited_more_often_than_readings_are_kept() {
    let mut sim = studio();
    let hers = tables(&mut sim, FOUNDER);
    for letter in 'a'..='t' {
        assert!(orders(&mut sim, FOUNDER, file(&hers, "\"Plank\"", &format!("\"Board{letter}\""))), "at {letter}");
    }
}

#[test]
fn not_even_the_founder_orders_past_a_root_that_does_not_hear_the_request() {
    let mut sim = studio();
    sim.peers().for_each(|peer| update(&mut sim, peer));
    let is_other = |sim: &mut Sim| sim.coordinator(ROOT).is_some_and(|it| ![FOUNDER, DEPUTY].contains(&it));
    let cut = sim.partition(&[FOUNDER, DEPUTY], Direction::Both);
    sim.within(30, "another coordinates", is_other);
    sim.mend(cut);
    sim.run_for(secs(10));
    sim.intercept(|_, _, _, it| if is_of_kind(it, "CellRequest Order") { Verdict::Drop } else { Verdict::Pass });
    assert!(!orders(&mut sim, DEPUTY, planks_in(17)));
    assert!(!orders(&mut sim, FOUNDER, planks_in(18)) && !orders(&mut sim, FOUNDER, release()) && is_other(&mut sim));
    sim.run_for(secs(15));
    assert_eq!((sim.look(DEPUTY).view.rules, ticks_of_a_plank(&mut sim, DEPUTY)), (rules::id().version, 15));
}

#[test]
fn a_frozen_root_takes_no_patch_and_the_recovery_key_works_without_it() {
    for stolen in [false, true] {
        let mut sim = studio();
        let key = name_recovery_key(&mut sim);
        sim.run_for(secs(15));
        [0, 1, 2].into_iter().for_each(|peer| sim.crash(PeerNo(peer), DiskFate::Kept));
        assert!(!orders(&mut sim, DEPUTY, planks_in(16)));
        moderate(&mut sim, DEPUTY, Moderation::TakeOver { key, stolen }).unwrap();
        let heir = Some(sim.id(DEPUTY));
        sim.within(20, "the other has heard", |sim| moderate(sim, PeerNo(3), None).unwrap().founder == heir);
    }
}

#[test]
fn the_longest_patch_leaves_room_for_the_recovery_key() {
    let mut sim = studio();
    let key = name_recovery_key(&mut sim);
    let (mut fits, mut too_long) = (0, wire::Order::MAX_LEN);
    while too_long - fits > 1 {
        let len = fits.midpoint(too_long);
        *if orders(&mut sim, FOUNDER, adding("barrel", &"o".repeat(len))) { &mut fits } else { &mut too_long } = len;
    }
    assert!(fits > 11_000);
    sim.within(60, "the heir has it", |sim| sim.status(PeerNo(2)).in_force == sim.status(FOUNDER).in_force);
    moderate(&mut sim, PeerNo(2), Moderation::TakeOver { key, stolen: false }).unwrap();
}
