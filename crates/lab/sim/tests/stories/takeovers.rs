//! A takeover changes who may sign. It undoes no order, whatever its heir has missed.

use api::{BanList, Moderation, Outcome, Refusal, Request};
use driftmoor_sim::Sim;
use rules::Action;
use stage::scenario::{Direction, DiskFate};
use stage::{FOUNDER, PeerNo};
use wire::{Data, Identity, KeyText, Order, OrderTerms, RulesId, encode};

use crate::bans::{ban, is_banned, moderate};
use crate::moderation::appoint;
use crate::order_races::{DEPUTY, adding, name_recovery_key, release, studio, tables};
use crate::orders::{empty_cell, orders, update};
use crate::telling::{Telling, secs};

const MO: PeerNo = PeerNo(1);
const BO: PeerNo = PeerNo(2);
const HEIR: PeerNo = PeerNo(3);
const TROLL: PeerNo = PeerNo(5);
const LAGGARD: PeerNo = PeerNo(6);

fn list(sim: &mut Sim, peer: PeerNo) -> BanList {
    moderate(sim, peer, None).unwrap()
}

fn take_over(sim: &mut Sim, key: &KeyText, stolen: bool) -> BanList {
    moderate(sim, HEIR, Moderation::TakeOver { key: key.clone(), stolen }).unwrap()
}

#[track_caller]
fn settles(sim: &mut Sim, peer: PeerNo) {
    let heir = Some(sim.id(HEIR));
    let is_settled = |list: BanList| list.founder == heir && !list.is_takeover_pending;
    sim.within(90, "the takeover is settled", |sim| is_settled(list(sim, peer)));
}

/// The heir and one more have missed a patch, a dismissal, an appointment and a ban. They are back, and cut off from the rest.
fn with_a_stale_heir() -> (Sim, KeyText, stage::CutId) {
    let mut sim = Sim::story("peers.online = 8");
    let key = name_recovery_key(&mut sim);
    appoint(&mut sim, MO);
    sim.run_for(secs(15));
    let cut = sim.partition(&[HEIR, LAGGARD], Direction::Both);
    sim.run_for(secs(15));
    assert!(orders(&mut sim, FOUNDER, adding("barrel", "Round.")));
    let player = sim.id(MO);
    moderate(&mut sim, FOUNDER, Moderation::Dismiss { player, undo: true }).unwrap();
    let player = sim.id(BO);
    moderate(&mut sim, FOUNDER, Moderation::Appoint { player }).unwrap();
    sim.run_for(secs(15));
    ban(&mut sim, BO, TROLL, None).unwrap();
    sim.run_for(secs(15));
    (sim, key, cut)
}

fn has_it_all(sim: &mut Sim, peer: PeerNo) -> bool {
    let (BanList { moderators, latest, .. }, bo) = (list(sim, peer), sim.id(BO));
    tables(sim, peer).contains("barrel") && moderators == [bo] && latest.iter().any(|it| it.by == bo)
}

#[test]
fn what_the_heir_has_missed_holds_without_a_break() {
    for stolen in [false, true] {
        let (mut sim, key, cut) = with_a_stale_heir();
        assert!(take_over(&mut sim, &key, stolen).is_takeover_pending);
        sim.mend(cut);
        for _ in 0..120 {
            sim.run_for(secs(1) / 2);
            assert!(has_it_all(&mut sim, MO) && is_banned(&sim, TROLL));
            assert!(sim.sight(BO).unwrap().view.catalog.designs().any(|it| it.to_string() == "barrel"));
        }
        for peer in [HEIR, LAGGARD, BO] {
            settles(&mut sim, peer);
            assert!(has_it_all(&mut sim, peer));
        }
        assert!(!orders(&mut sim, FOUNDER, adding("barrel", "Square.")));
    }
}

#[test]
fn it_reaches_a_peer_that_has_missed_it_too_while_the_heir_is_away() {
    let (mut sim, key, cut) = with_a_stale_heir();
    take_over(&mut sim, &key, false);
    sim.run_for(secs(5));
    sim.crash(HEIR, DiskFate::Kept);
    sim.mend(cut);
    sim.within(90, "the other has caught up", |sim| has_it_all(sim, LAGGARD));
    assert!(list(&mut sim, BO).founder == Some(sim.id(HEIR)) && has_it_all(&mut sim, BO));
    assert!(!orders(&mut sim, FOUNDER, adding("barrel", "Square.")));
    sim.restart(HEIR);
    settles(&mut sim, BO);
    assert!(has_it_all(&mut sim, BO));
}

#[test]
fn a_takeover_in_a_frozen_world_is_settled_once_the_root_is_back() {
    let mut sim = studio();
    let key = name_recovery_key(&mut sim);
    sim.run_for(secs(15));
    [FOUNDER, MO, BO].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    assert!(take_over(&mut sim, &key, true).is_takeover_pending && take_over(&mut sim, &key, true).may_ban);
    [MO, BO].into_iter().for_each(|peer| sim.restart(peer));
    settles(&mut sim, DEPUTY);
    assert!(orders(&mut sim, DEPUTY, adding("barrel", "Round.")));
}

#[test]
fn an_heir_with_the_last_releases_program_leaves_the_rules_as_they_are() {
    let mut sim = studio();
    let key = name_recovery_key(&mut sim);
    sim.all_but(&[HEIR]).into_iter().for_each(|peer| update(&mut sim, peer));
    assert!(orders(&mut sim, FOUNDER, release()));
    sim.within(60, "the cell has switched", |sim| sim.look(BO).view.rules == next::RULES.version);
    take_over(&mut sim, &key, true);
    settles(&mut sim, BO);
    assert_eq!(sim.status(BO).in_force.rules, next::RULES.version);
    let cell = empty_cell(&sim);
    sim.saves(BO, Action::Sail { cell });
    sim.gets_through(20, BO);
}

/// An order of the first key that outranks the others of a story.
fn thiefs_order(sim: &Sim, change: impl FnOnce(&mut OrderTerms)) -> Order {
    let (world, thief) = (sim.population().world(), sim.population().identity(FOUNDER));
    let mut terms = OrderTerms::first(rules::base());
    terms.charter.name_recovery_key(world, &thief, Identity::from_secret([1; 32]).id());
    (terms.charter.serial, terms.number) = (u32::MAX, u32::MAX);
    change(&mut terms);
    Order::sign(&thief, world, None, terms).unwrap()
}

fn under_a_thiefs_made_up_rules() -> (Sim, KeyText) {
    let mut sim = studio();
    let key = name_recovery_key(&mut sim);
    let order = thiefs_order(&sim, |terms| terms.charter.rules = RulesId { version: 999, fingerprint: [9; 6] });
    sim.ask(FOUNDER, |tag| Request::Publish { tag, order: Data(encode(&order)) });
    sim.within(30, "it has spread", |sim| [BO, HEIR].iter().all(|it| sim.status(*it).in_force.rules == 999));
    (sim, key)
}

fn after_a_thiefs_made_up_rules() -> Sim {
    let (mut sim, key) = under_a_thiefs_made_up_rules();
    take_over(&mut sim, &key, true);
    settles(&mut sim, BO);
    sim
}

#[test]
#[should_panic(expected = "known issue 1510: a player is still told to update")]
fn a_player_whom_made_up_rules_have_stopped_plays_on_once_they_are_called_off() {
    let mut sim = after_a_thiefs_made_up_rules();
    sim.run_for(secs(30));
    let is_stopped = sim.say(BO, "hello?") == Outcome::Refused { why: Refusal::TooOld };
    assert!(!is_stopped, "known issue 1510: a player is still told to update");
}

#[test]
fn rules_that_a_thief_has_made_up_end_with_its_office() {
    let mut sim = after_a_thiefs_made_up_rules();
    sim.crash(BO, DiskFate::Kept);
    sim.restart(BO);
    sim.gets_through(60, BO);
    assert_eq!(sim.status(BO).in_force.rules, rules::base().version);
    assert!(orders(&mut sim, HEIR, adding("barrel", "Round.")));
}

#[test]
fn so_they_do_if_the_root_answers_only_after_the_heir_has_restarted() {
    let (mut sim, key) = under_a_thiefs_made_up_rules();
    let cut = sim.partition(&[HEIR], Direction::Both);
    assert!(take_over(&mut sim, &key, true).is_takeover_pending);
    sim.run_for(secs(5));
    sim.crash(HEIR, DiskFate::Kept);
    sim.restart(HEIR);
    sim.mend(cut);
    settles(&mut sim, BO);
    assert_eq!(sim.status(BO).in_force.rules, rules::base().version);
}

#[test]
fn what_a_replaced_key_signs_while_the_takeover_is_pending_counts_nowhere_else() {
    let mut sim = studio();
    let key = name_recovery_key(&mut sim);
    sim.run_for(secs(15));
    [FOUNDER, MO, BO].into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    take_over(&mut sim, &key, false);
    sim.run_for(secs(5));
    sim.crash(HEIR, DiskFate::Kept);
    // Its own peer takes a release without asking anybody.
    let cut = sim.partition(&[FOUNDER], Direction::Both);
    sim.restart(FOUNDER);
    let order = thiefs_order(&sim, |terms| {
        terms.charter.moderators.push(sim.id(FOUNDER));
        terms.charter.rules.version += 100;
    });
    sim.ask(FOUNDER, |tag| Request::Publish { tag, order: Data(encode(&order)) });
    sim.mend(cut);
    sim.within(60, "it has heard", |sim| list(sim, FOUNDER).is_takeover_pending);
    sim.run_for(secs(30));
    assert_eq!([FOUNDER, DEPUTY].map(|peer| list(&mut sim, peer).moderators.len()), [1, 0]);
}

#[test]
#[should_panic(expected = "known issue 1587: the confirmed ban is lost")]
fn a_confirmed_ban_outlasts_two_pending_takeovers() {
    let mut sim = Sim::story("peers.online = 8");
    let key = name_recovery_key(&mut sim);
    sim.run_for(secs(15));
    let cut = sim.partition(&[HEIR, LAGGARD], Direction::Both);
    sim.run_for(secs(15));
    ban(&mut sim, FOUNDER, TROLL, None).unwrap();
    moderate(&mut sim, LAGGARD, Moderation::TakeOver { key: key.clone(), stolen: false }).unwrap();
    sim.run_for(secs(5));
    assert!(take_over(&mut sim, &key, false).is_takeover_pending);
    sim.mend(cut);
    settles(&mut sim, BO);
    sim.run_for(secs(120));
    assert!(list(&mut sim, BO).count == 1, "known issue 1587: the confirmed ban is lost");
}
