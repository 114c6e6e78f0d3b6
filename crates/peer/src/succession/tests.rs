//! What crosses from one world, or one machine's date, to another.

use std::time::Duration;

use wire::{CellId, Staff, Tick, decode, encode};

use super::{as_offered, as_received};
use crate::cell::Clocks;
use crate::disk::Record;
use crate::lineages::bans::prefix;
use crate::lineages::family::{Family, identity};
use crate::lineages::{Bans, Expulsions};
use crate::message::Expulsion;

#[test]
fn a_later_lift_or_undo_in_the_old_world_ends_no_ban_in_the_successor() {
    let (world, [ada, mo], troll) = (Family::new().0, [0, 1].map(identity), prefix(identity(2).id()));
    let staff = Staff { first_key: ada.id(), is_first_key_stolen: false, founder: ada.id(), moderators: vec![mo.id()] };
    for undoes in [false, true] {
        let mut old = Bans::default();
        old.date = 300;
        let ruling = if undoes { old.undo(mo.id()) } else { old.next_ruling(troll, 0) };
        old.merge(&world, old.sign(&world, &ada, vec![ruling]).unwrap());
        for (founded, holds) in [(100, true), (400, false)] {
            let mut new = Bans::load(&world, &[old.bequeath(None, Some(founded)).record()]);
            new.date = 200;
            new.set_staff(staff.clone());
            let ban = (troll, crate::message::Ruling { date: 200, until: u32::MAX });
            new.merge(&world, new.sign(&world, &mo, vec![ban]).unwrap());
            assert_eq!(new.ruling_on(troll).is_some_and(|(it, _)| it.until == u32::MAX), holds);
        }
    }
}

#[test]
fn a_friends_clocks_are_read_by_its_own_date() {
    let [written, theirs, ours] = [1000, 1005, 865_005].map(Duration::from_secs);
    let record = (Record::Clocks.key(), encode(&Clocks { date: written, ticks: vec![(CellId(0), Tick(7))] }));
    let clocks: Clocks = decode(&as_received(as_offered(record, theirs), ours).1).unwrap();
    assert_eq!(Vec::from_iter(clocks.at(ours)), [(CellId(0), Tick(7 + 5 * Tick::PER_SECOND))]);
}

#[test]
fn earlier_rulings_on_a_page_with_later_ones_come_only_with_their_signer_and_only_once_the_date_is_known() {
    let (world, [ada, bo], [early, late]) =
        (Family::new().0, [0, 1].map(identity), [2, 3].map(|it| prefix(identity(it).id())));
    let mut old = Bans::default();
    for (date, key) in [(100, early), (300, late)] {
        old.date = date;
        old.merge(&world, old.sign(&world, &ada, old.decide(ada.id(), key, 1000).collect()).unwrap());
    }
    let cases = [
        (&ada, Some(200), [true, false]),
        (&bo, Some(200), [false, false]),
        (&bo, Some(400), [true, true]),
        (&ada, Some(50), [false, false]),
        (&ada, None, [false, false]),
    ];
    for (follower, founded, expected) in cases {
        let inherited = old.bequeath(None, founded);
        assert_eq!(inherited.signers_needed().contains(&ada.id()), founded == Some(200));
        let mut new = Bans::load(&world, &[inherited.record()]);
        new.renew_inherited(&world, follower);
        assert_eq!([early, late].map(|key| new.ruling_on(key).is_some()), expected);
        assert!(new.renew_inherited(&world, follower).is_empty());
    }
}

#[test]
#[should_panic(expected = "the earlier ban is left behind")]
fn a_bystander_brings_a_ban_that_shares_its_page_with_a_later_one() {
    let (world, [early, late]) = (Family::new().0, [2, 3].map(|it| prefix(identity(it).id())));
    let mut old = Bans::default();
    for (date, key) in [(100, early), (300, late)] {
        old.date = date;
        old.merge(&world, old.sign(&world, &identity(0), vec![old.next_ruling(key, u32::MAX)]).unwrap());
    }
    let new = Bans::load(&world, &[old.bequeath(None, Some(200)).record()]);
    assert!(new.ruling_on(early).is_some(), "the earlier ban is left behind");
}

#[test]
#[should_panic(expected = "an undated expulsion is brought")]
fn an_earlier_releases_expulsion_from_after_the_founding_stays_behind() {
    let (family, mut old) = (Family::new(), Expulsions::default());
    old.merge(&family.0, &[Expulsion::sign(&identity(0), &family.line(&[]), identity(1).id(), None)]);
    assert!(old.until(0).is_empty(), "an undated expulsion is brought");
}
