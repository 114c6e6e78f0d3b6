//! What crosses from one world, or one machine's date, to another.

mod standings;

use std::time::Duration;

use wire::{CellId, Staff, Tick, decode, encode};

use super::{as_offered, as_received};
use crate::cell::Clocks;
use crate::disk::Record;
use crate::lineages::bans::prefix;
use crate::lineages::family::{Family, identity};
use crate::lineages::{Bans, Expulsions};
use crate::message::{Expulsion, Parting};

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
            let mut new = Bans::load(&world, &[old.bequeath(None, &Parting::new(founded, &[])).record()]);
            new.date = 200;
            new.set_staff(staff.clone());
            let ban = (troll, crate::message::Ruling { date: 200, until: u32::MAX });
            new.merge(&world, new.sign(&world, &mo, vec![ban]).unwrap());
            new.inherited.must_catch_up = false;
            new.merge_inherited(&world);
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
#[should_panic(expected = "an undated expulsion is brought")]
fn an_earlier_releases_expulsion_from_after_the_founding_stays_behind() {
    let (family, mut old) = (Family::new(), Expulsions::default());
    old.merge(&family.0, &[Expulsion::sign(&identity(0), &family.line(&[]), identity(1).id(), None)]);
    assert!(old.bequeath(&Parting::new(0, &[identity(0).id()])).is_empty(), "an undated expulsion is brought");
}
