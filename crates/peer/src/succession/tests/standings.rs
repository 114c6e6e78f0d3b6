//! The bans and expulsions that a backup keeps, and that a follower brings.

use std::time::Duration;

use wire::{Bytes, Staff, encode};

use crate::Key;
use crate::authority::Authority;
use crate::disk::Record;
use crate::lineages::bans::prefix;
use crate::lineages::family::{Family, identity};
use crate::lineages::{Bans, Expulsions, Lineages};
use crate::message::{Expulsion, Inventory, News, Notice, Parting};
use crate::succession::{Inheritance, Sharing, as_received, merge_backed_up};

type Records = Vec<(Key, Bytes)>;

const ADA: u32 = 0;
const MO: u32 = 1;
const BYSTANDER: u32 = 9;
const FOUNDED: u32 = 200;

fn staff(moderators: &[u32]) -> Staff {
    let (founder, moderators) = (identity(ADA).id(), moderators.iter().map(|&it| identity(it).id()).collect());
    Staff { first_key: founder, is_first_key_stolen: false, founder, moderators }
}

/// What a bystander with these records knows in a successor, whose founder had collected from the `givers`.
fn follow(mut records: Records, givers: &[u32]) -> Lineages {
    let (family, me) = (Family::new(), identity(BYSTANDER).id());
    let founder = family.line(&[8]);
    let successor = family.0.succeeded_by([9; 32]).with_members_of(&founder);
    let givers = Vec::from_iter(givers.iter().map(|&it| identity(it).id()));
    let inventory = Inventory { cells: [].into(), emptied_cells: [].into(), avatars: [].into() };
    let inventory = Some(inventory.with_parting(Parting::new(FOUNDED.into(), &givers)));
    let (founder, date) = (founder.chain(), FOUNDED.into());
    let news = News { successor, founder, name: String::new(), date, last_played: None, inventory };
    records.push((Record::Successors.key(), encode(&vec![Notice::sign(&identity(8), &family.0, news)])));
    records.push((Record::Lineage.key(), encode(&family.line(&[BYSTANDER]).chain())));
    let inheritance = Inheritance::of(family.0, me, Sharing::Private.select(&records), Duration::ZERO);
    Authority::load(&successor, me, &inheritance.follow(&successor)).lineages
}

/// Each is of the last of a line, by a signer at a date.
fn expulsions(all: &[(&[u32], u32, u32)]) -> Records {
    let (family, mut set) = (Family::new(), Expulsions::default());
    for &(line, by, date) in all {
        let (guest, makers) = line.split_last().unwrap();
        let (maker, by, guest) = (family.line(makers), identity(by), Some(identity(*guest).id()));
        let invite = identity(1000 + makers.last().unwrap_or(&ADA)).id();
        let stamp = set.stamp(&by, &maker, (maker.branch_of(invite), guest), date).unwrap();
        set.merge(&family.0, &[Expulsion::sign(&by, &maker, invite, guest), stamp]);
    }
    vec![(Record::Expulsions.key(), encode(&set.stored()))]
}

fn rule(bans: &mut Bans, by: u32, date: u32, key: u32, until: u32) {
    let world = Family::new().0;
    bans.date = date;
    let rulings = bans.decide(identity(by).id(), prefix(identity(key).id()), until).collect();
    bans.merge(&world, bans.sign(&world, &identity(by), rulings).unwrap());
}

fn catch_up(bans: &mut Bans) {
    bans.inherited.must_catch_up = false;
    bans.merge_inherited(&Family::new().0);
}

fn is_out(known: &Lineages, line: &[u32]) -> bool {
    known.is_out(&Family::new().line(line))
}

#[test]
fn a_bystander_brings_a_ban_that_shares_its_page_with_a_later_one() {
    let mut old = Bans::default();
    rule(&mut old, ADA, 100, 2, u32::MAX);
    rule(&mut old, ADA, 300, 3, u32::MAX);
    let mut new = follow(old.take_records(), &[]);
    catch_up(&mut new.bans);
    assert!(is_out(&new, &[2]));
}

#[test]
fn later_expulsions_cost_no_earlier_one_that_they_have_replaced() {
    let troll: &[u32] = &[1, 2, 3];
    let laters: [&[(&[u32], u32, u32)]; 3] =
        [&[(troll, 1, 300)], &[(&[1, 2], 1, 300)], &[(troll, 1, 300), (&[1], ADA, 400)]];
    for (later, givers) in laters.into_iter().flat_map(|it| [(it, &[][..]), (it, &[ADA, 1])]) {
        let old = expulsions(&[&[(troll, 2, 100)], later].concat());
        assert!(is_out(&follow(old, givers), troll), "{later:?} {givers:?}");
    }
}

#[test]
fn a_wrong_clock_costs_no_expulsion() {
    let new = follow(expulsions(&[(&[1, 2], 1, 86_400), (&[3], ADA, 100)]), &[]);
    assert!(is_out(&new, &[1, 2]) && is_out(&new, &[3]));
}

/// A folder before and after the dismissal of Mo, who has made 1,000 bans. Only the last page of Ada's copies has come.
fn around_a_dismissal() -> [Records; 2] {
    let (world, ada, mut bans) = (Family::new().0, identity(ADA), Bans::default());
    bans.set_staff(staff(&[MO]));
    let rulings = (0..1000u64).map(|key| bans.next_ruling(key.to_be_bytes(), u32::MAX)).collect();
    bans.merge(&world, bans.sign(&world, &identity(MO), rulings).unwrap());
    let before = bans.take_records();
    let copies = bans.with_tally(ada.id(), bans.adopt(&[identity(MO).id()], ada.id(), |_| true));
    let last = bans.sign(&world, &ada, copies).unwrap().pop();
    bans.set_staff(staff(&[]));
    bans.merge(&world, Vec::from_iter(last));
    [before, bans.take_records()].map(|it| Sharing::Private.select(&it))
}

fn count(bans: &Bans) -> usize {
    bans.all().filter(|(_, it, _)| it.until > 0).count()
}

#[test]
fn a_dismissed_moderators_bans_reach_a_backup_and_a_founder_while_their_copies_are_lacking() {
    let (world, [before, after]) = (Family::new().0, around_a_dismissal());
    let offered = Vec::from_iter(after.iter().map(|it| as_received(it.clone(), Duration::ZERO)));
    let of_a_friend = Sharing::Public.select(&offered);
    let mut newcomer = Bans::load(&world, &Sharing::Public.select(&after));
    newcomer.set_staff(staff(&[]));
    let (of_a_newcomer, mut unaware) = (newcomer.take_records(), Bans::default());
    unaware.set_staff(staff(&[MO]));
    let with_a_friend = [unaware.take_records(), of_a_friend.clone(), of_a_newcomer.clone()].concat();
    for sources in [after, [before, of_a_newcomer.clone()].concat(), with_a_friend] {
        let backup = merge_backed_up(&world, &sources, &[]);
        let founder = Inheritance::of(world, identity(BYSTANDER).id(), Vec::new(), Duration::ZERO).with(&backup);
        assert_eq!(count(&Bans::load(&world, &founder.visitors_records())), 1000);
    }
    let on_his_word_alone = Bans::load(&world, &[of_a_newcomer, of_a_friend].concat());
    assert_eq!(count(&on_his_word_alone), count(&newcomer));
}

#[test]
fn a_follower_goes_on_heeding_them() {
    let [_, after] = around_a_dismissal();
    let mut bans = follow(after, &[]).bans;
    bans.set_staff(staff(&[]));
    bans.merge_inherited(&Family::new().0);
    assert_eq!(count(&bans), 1000);
}

#[test]
fn what_a_giver_has_signed_since_stays_behind() {
    let mut bans = Bans::default();
    rule(&mut bans, ADA, 300, 4, u32::MAX);
    let mut new = follow([expulsions(&[(&[2], ADA, 100), (&[3], ADA, 300)]), bans.take_records()].concat(), &[ADA]);
    catch_up(&mut new.bans);
    assert_eq!([2, 3, 4].map(|it| is_out(&new, &[it])), [true, false, false]);
}

#[test]
fn so_does_her_expulsion_of_the_successors_founder() {
    assert!(!is_out(&follow(expulsions(&[(&[8], ADA, 300)]), &[ADA]), &[8]));
}

/// Ada has banned 2 before the founding, and on the same page lifts or undoes what Mo does to 3 in the successor.
fn after_a_conflict(undoes: bool) -> Lineages {
    let (world, mut old) = (Family::new().0, Bans::default());
    rule(&mut old, ADA, 100, 2, 1000);
    old.date = 300;
    let ruling = if undoes { old.undo(identity(MO).id()) } else { old.next_ruling(prefix(identity(3).id()), 0) };
    old.merge(&world, old.sign(&world, &identity(ADA), vec![ruling]).unwrap());
    let mut new = follow(old.take_records(), &[]);
    new.set_staff(staff(&[MO]));
    rule(&mut new.bans, MO, 250, 3, u32::MAX);
    catch_up(&mut new.bans);
    new
}

#[test]
fn a_page_that_would_end_a_ban_of_the_successor_is_held_back_and_its_signer_signs_the_rest_anew() {
    for mut new in [false, true].map(after_a_conflict) {
        let mut renew = |by| new.bans.renew_inherited(&Family::new().0, &identity(by)).len();
        assert_eq!([MO, ADA, ADA].map(&mut renew), [0, 1, 0]);
        assert!(is_out(&new, &[2]) && is_out(&new, &[3]));
    }
}

#[test]
#[should_panic(expected = "known issue 468: it waits for its signer")]
fn a_bystander_brings_the_rest_of_such_a_page() {
    assert!(is_out(&after_a_conflict(false), &[2]), "known issue 468: it waits for its signer");
}
