//! The bans and expulsions that a backup keeps, and that a follower leaves behind.

use std::time::Duration;

use wire::{Bytes, Staff, encode};

use crate::Key;
use crate::authority::{Authority, records_of};
use crate::disk::Record;
use crate::lineages::bans::prefix;
use crate::lineages::family::{Family, identity};
use crate::lineages::{Bans, Lineages};
use crate::message::Expulsion;
use crate::succession::{Inheritance, Sharing, as_received, merge_backed_up};

type Records = Vec<(Key, Bytes)>;

const ADA: u32 = 0;
const MO: u32 = 1;
const BYSTANDER: u32 = 9;

fn staff(moderators: &[u32]) -> Staff {
    let (founder, moderators) = (identity(ADA).id(), moderators.iter().map(|&it| identity(it).id()).collect());
    Staff { first_key: founder, is_first_key_stolen: false, founder, moderators }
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
fn a_follower_brings_no_ban_and_no_expulsion() {
    let (family, me, mut old) = (Family::new(), identity(BYSTANDER).id(), Lineages::default());
    let ban = old.bans.next_ruling(prefix(identity(2).id()), u32::MAX);
    old.bans.merge(&family.0, old.bans.sign(&family.0, &identity(ADA), vec![ban]).unwrap());
    let expulsion = Expulsion::sign(&identity(ADA), &family.line(&[]), identity(1000).id(), Some(identity(3).id()));
    old.expulsions.merge(&family.0, &[expulsion]);
    let are_out = |known: &Lineages| [2, 3].map(|it| known.is_out(&family.line(&[it])));
    assert_eq!(are_out(&old), [true; 2]);

    let mut records = records_of(&Default::default(), &old);
    records.push((Record::Lineage.key(), encode(&family.line(&[BYSTANDER]).chain())));
    let successor = family.0.succeeded_by([9; 32]).with_members_of(&family.line(&[8]));
    let brought = Inheritance::of(family.0, me, records, Duration::ZERO).follow(&successor);
    assert_eq!(are_out(&Authority::load(&successor, me, &brought).lineages), [false; 2]);
}

#[test]
#[should_panic(expected = "known issue 660: it counts")]
fn nor_can_one_with_altered_code() {
    let (family, old, mut new) = (Family::new(), Bans::default(), Bans::default());
    let ban = old.next_ruling(prefix(identity(2).id()), u32::MAX);
    let successor = family.0.succeeded_by([9; 32]).with_members_of(&family.line(&[8]));
    new.merge(&successor, old.sign(&family.0, &identity(ADA), vec![ban]).unwrap());
    assert!(new.is_empty(), "known issue 660: it counts");
}
