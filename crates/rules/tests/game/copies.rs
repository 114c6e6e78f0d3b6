//! After a loss, Ada has two avatars, or one that disagrees with an island.

use driftmoor_rules::*;
use wire::{CellId, Rng, decode, encode};

use crate::island::*;

#[derive(Clone, Copy, Debug)]
enum Deed {
    Claim(u32),
    Abandon(u32),
    Rename(&'static str),
}

use Deed::*;

/// Two copies take turns in it. Between turns, each is on its way.
struct Sky(Vec<Island>);

impl Sky {
    fn new() -> Self {
        Self(Vec::from_iter((0..12).map(Island::at)))
    }

    fn visit<T>(&mut self, ada: &mut Avatar, cell: u32, deed: impl FnOnce(&mut Island) -> T) -> T {
        let (island, avatar) = (&mut self.0[cell as usize], Avatar::unpack(ADA, &ada.pack()).unwrap());
        island.wait(1);
        island.change(|cell, out| cell.arrive(avatar, CellId(22), None, true, out));
        let result = deed(island);
        assert_eq!(decode(&encode(&island.cell)), Ok(island.cell.clone()));
        *ada = island.change(|cell, out| cell.depart(ADA, CellId(22), out)).unwrap();
        result
    }

    fn try_deed(&mut self, ada: &mut Avatar, deed: Deed) -> Result<(), Breach> {
        let (cell, action) = match deed {
            Claim(cell) => (cell, Action::Claim { title: "Haven".into() }),
            Abandon(cell) => (cell, Action::Abandon {}),
            Rename(name) => (0, Action::Rename { name: name.into() }),
        };
        self.visit(ada, cell, |island| island.act(ADA, action).map(drop))
    }

    fn after(&mut self, ada: &Avatar, deeds: &[Deed]) -> Avatar {
        let mut ada = ada.clone();
        deeds.iter().for_each(|&deed| self.try_deed(&mut ada, deed).unwrap());
        ada
    }

    fn meet(&mut self, mut arriving: Avatar, waiting: Avatar) -> Avatar {
        self.0[0].change(|cell, out| cell.arrive(waiting, CellId(22), None, false, out));
        self.visit(&mut arriving, 0, |_| {});
        arriving
    }

    fn home(&mut self, ada: &mut Avatar) -> Option<u32> {
        self.visit(ada, 0, |island| island.satchel(ADA).home.map(|cell| cell.0))
    }

    fn owned(&self) -> Vec<u32> {
        let is_hers = |island: &&Island| island.view.homestead.as_ref().is_some_and(|it| it.owner.player == ADA);
        self.0.iter().filter(is_hers).map(|island| island.cell.id().0).collect()
    }
}

fn ada() -> Avatar {
    Avatar::new(ADA, "Ada")
}

/// Her home and name if the first copy arrives, and if the second does.
fn merged(before: &[Deed], first: &[Deed], second: &[Deed]) -> [(Option<u32>, String); 2] {
    let mut sky = Sky::new();
    let common = sky.after(&ada(), before);
    let (first, second) = (sky.after(&common, first), sky.after(&common, second));
    [(first.clone(), second.clone()), (second, first)].map(|(arriving, waiting)| {
        let mut ada = sky.meet(arriving, waiting);
        (sky.home(&mut ada), ada.name().into())
    })
}

#[test]
fn a_claim_gives_way_only_to_its_own_abandon_whichever_copy_arrives() {
    let homes = |before: &[Deed], first: &[Deed], second: &[Deed]| merged(before, first, second).map(|it| it.0);
    assert_eq!(homes(&[Claim(1)], &[Abandon(1)], &[]), [None; 2]);
    assert_eq!(homes(&[Claim(1)], &[Abandon(1), Claim(2)], &[]), [Some(2); 2]);
    assert_eq!(homes(&[Claim(1)], &[Abandon(1), Claim(2), Abandon(2)], &[]), [None; 2]);
    assert_eq!(homes(&[Claim(1)], &[Claim(1), Claim(1)], &[Abandon(1)]), [None; 2]);
    // The busier copy knows nothing of the other's claim, even to the same island.
    assert_eq!(homes(&[], &[Claim(1), Abandon(1)], &[Claim(2)]), [Some(2); 2]);
    assert_eq!(homes(&[], &[Claim(1), Abandon(1)], &[Claim(1)]), [Some(1); 2]);
    assert_eq!(homes(&[Claim(1)], &[Abandon(1)], &[Claim(1)]), [Some(1); 2]);
}

#[test]
fn a_name_gives_way_to_one_that_followed_it_and_otherwise_the_played_copy_keeps_its_own() {
    let names = |first: &[Deed], second: &[Deed]| merged(&[Rename("Adele")], first, second).map(|it| it.1);
    assert_eq!(names(&[Rename("Aura")], &[]), ["Aura"; 2]);
    assert_eq!(names(&[Rename("Aura"), Rename("Ada")], &[]), ["Ada"; 2]);
    assert_eq!(names(&[Rename("Aura"); 20], &[]), ["Aura"; 2]);
    assert_eq!(names(&[Rename("Aura"), Rename("Avis")], &[Rename("Alba")]), ["Avis", "Alba"]);
}

#[test]
fn if_each_has_claimed_an_island_she_keeps_both_and_no_third() {
    for (first, second) in [(1, 2), (2, 1)] {
        let mut sky = Sky::new();
        let (one, other) = (sky.after(&ada(), &[Claim(1)]), sky.after(&ada(), &[Claim(2)]));
        let mut ada = sky.meet(one, other);
        assert_eq!((sky.home(&mut ada), sky.owned()), (Some(1), vec![1, 2]));
        let home = sky.visit(&mut ada, first, |island| {
            island.act(ADA, Action::Abandon {}).unwrap();
            island.satchel(ADA).home
        });
        assert_eq!(home, Some(CellId(second)));
        assert_eq!(sky.try_deed(&mut ada, Claim(3)), Err(Breach::HasHomestead));
        sky.after(&ada, &[Abandon(second), Claim(3)]);
    }
}

#[test]
fn a_claim_that_has_outlasted_its_abandon_on_an_island_that_went_back_is_kept() {
    let mut sky = Sky::new();
    let common = sky.after(&ada(), &[Claim(1)]);
    let mut backup = sky.0[1].cell.clone();
    let gone_on = sky.after(&common, &[Abandon(1)]);
    backup.arrive(common, CellId(22), None, false, &mut Effects::default());
    backup.set_era(1 << 30);
    let played = backup.depart(ADA, CellId(0), &mut Effects::default()).unwrap();
    for (arriving, waiting) in [(played.clone(), gone_on.clone()), (gone_on, played)] {
        let mut ada = sky.meet(arriving, waiting);
        assert_eq!(sky.home(&mut ada), Some(1));
    }
}

#[test]
fn a_claim_that_its_island_does_not_know_ends_there_even_as_her_copies_meet() {
    for (is_taken, waits_there) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut sky = Sky::new();
        let mut ada = sky.after(&ada(), &[Claim(1)]);
        sky.0[1] = Island::at(1);
        if is_taken {
            sky.0[1].welcome(BOB);
            sky.0[1].act(BOB, Action::Claim { title: "Bob's".into() }).unwrap();
        }
        let homestead = sky.0[1].view.homestead.clone();
        if waits_there {
            sky.0[1].change(|cell, out| cell.arrive(ada.clone(), CellId(22), None, false, out));
        }
        assert!(sky.try_deed(&mut ada, Abandon(1)).is_err());
        assert_eq!(sky.try_deed(&mut ada, Claim(2)), Ok(()));
        assert_eq!(sky.0[1].view.homestead, homestead);
    }
}

#[test]
fn an_island_that_she_had_forgotten_is_her_home_again_once_she_is_there() {
    let mut sky = Sky::new();
    sky.after(&ada(), &[Claim(1)]);
    let mut ada = ada();
    sky.visit(&mut ada, 1, |_| {});
    assert_eq!(sky.home(&mut ada), Some(1));
    assert_eq!(sky.try_deed(&mut ada, Claim(2)), Err(Breach::HasHomestead));
}

#[test]
fn whatever_both_have_done_she_is_led_to_every_island_of_hers_and_is_then_free() {
    for seed in 0..300 {
        let (mut rng, mut sky) = (Rng::with_seed(seed), Sky::new());
        let mut copies = [ada(), ada()];
        for step in 0..40 {
            let (cell, turn) = (rng.u32(1..4), if step < 10 { 0 } else { rng.usize(..2) });
            let _ = sky.try_deed(&mut copies[turn], if rng.bool() { Claim(cell) } else { Abandon(cell) });
            if step < 10 {
                copies[1] = copies[0].clone();
            }
        }
        rng.shuffle(&mut copies);
        let [arriving, waiting] = copies;
        let mut ada = sky.meet(arriving, waiting);
        for _ in 0..3 {
            sky.home(&mut ada).inspect(|&home| _ = sky.try_deed(&mut ada, Abandon(home)));
        }
        assert_eq!((sky.home(&mut ada), sky.owned()), (None, vec![]), "seed {seed}");
    }
}
