//! Worlds that an earlier release stored open whole, and play goes on. `README.md` says how each was made.

mod fixture;
mod world;

use std::time::Duration;

use api::{AvatarFate, Reply, Request};
use peer::backup::Losses;
use rules::{Action, Event, Spot};
use wire::{CellId, Hash};
use world::World;

const ANN: usize = 0;
const BO: usize = 1;
const CY: usize = 2;
const FRIENDS: [usize; 3] = [ANN, BO, CY];
/// Where the players of the small worlds began.
const ISLAND: CellId = CellId(4);
const A_MINUTE: Duration = Duration::from_secs(60);

impl World {
    fn reopened(name: &str) -> Self {
        let mut world = Self::stored(name);
        world.start(&world.everybody());
        world.run_for(A_MINUTE);
        world
    }

    /// Every cell has just what the release finds in it, and every chunk can be read.
    #[track_caller]
    fn assert_whole(&mut self, asker: usize) {
        for fixture::Cell { id, chat, ledger } in self.fixture.cells.clone() {
            let audit = self.audit(asker, id);
            assert_eq!((&audit.ledger, audit.outbound), (&ledger, Vec::new()), "cell {id} has changed");
            assert_eq!(Vec::from_iter(audit.view.chat.into_iter().map(|it| (it.name, it.text))), chat, "cell {id}");
            for chunk in ledger.pages.iter().chain(&ledger.mural) {
                assert_eq!(Hash::of(&self.read(asker, id, chunk.hash)), chunk.hash);
            }
        }
    }

    /// Each speaks and sails away, and is then in one cell, with all that they had.
    #[track_caller]
    fn assert_plays_on(&mut self, players: &[usize]) {
        for &player in players {
            let before = self.look(player);
            let cell = CellId(u32::from(before.cell == CellId(0)));
            self.saves(player, Action::Say { text: "hello again".into() });
            self.saves(player, Action::Sail { cell });
            self.run_for(Duration::from_secs(3));
            assert_eq!(self.look(player).satchel.items, before.satchel.items);
            for id in Vec::from_iter(self.fixture.cells.iter().map(|it| it.id)) {
                assert_eq!(self.audit(player, id).ledger.avatars.contains(&self.id(player)), id == cell, "cell {id}");
            }
        }
    }

    /// It goes on for longer than replicas wait before they compare their states.
    #[track_caller]
    fn assert_replicas_agree(&mut self, player: usize) {
        (0..300).for_each(|step| self.saves(player, Action::Walk { to: Spot { x: 120 + (step % 9) as u8, y: 128 } }));
        self.run_for(A_MINUTE);
        assert_eq!(self.look(player).voters.len(), FRIENDS.len());
        FRIENDS.into_iter().for_each(|peer| assert_eq!(self.status(peer).alarms, []));
    }
}

#[test]
fn replicas_with_different_checkpoints_and_entries_after_them_come_to_one_state() {
    let mut world = World::reopened("killed");
    world.assert_whole(CY);
    let friends = |reply| if let Reply::Peek { scene, .. } = reply { Some(scene.friends) } else { None };
    let friends = world.ask(ANN, |tag| Request::Peek { tag, cell: None }, friends);
    assert_eq!((friends[0].player, &*friends[0].received[0].text), (world.id(BO), "a letter"));

    // That seals a page which has entries of both rules.
    world.saves(BO, Action::Say { text: "with a key".into() });
    (0..5).for_each(|_| world.saves(BO, Action::Write { data: wire::Data(vec![7; 14_000].into()) }));
    let view = world.look(CY).view;
    let page = rules::read_page(&world.read(CY, ISLAND, view.pages[1].hash)).unwrap();
    let authors = |old, new| [vec![None; old], vec![Some(world.id(BO)); new]].concat();
    assert_eq!(Vec::from_iter(view.chat.iter().map(|line| line.player)), authors(9, 1));
    assert_eq!(Vec::from_iter(page.iter().map(|entry| entry.player)), authors(2, 5));
    world.assert_replicas_agree(BO);
    world.assert_plays_on(&FRIENDS);
}

#[test]
fn a_player_whose_cell_does_not_answer_is_shown_it_as_the_release_last_saw_it() {
    let world = World::reopened("loss-dated");
    assert!(!world.replies(BO).iter().any(|reply| matches!(reply, Reply::Error { .. })));
    assert!(world.replies(BO).iter().any(|reply| matches!(reply, Reply::View { .. })));
}

fn cut_the_power_during_the_first_starts(name: &str) {
    let mut world = World::stored(name);
    for millis in (0..20).map(|turn| 5 * turn * turn) {
        world.start(&FRIENDS);
        world.run_for(Duration::from_millis(millis + 1));
        world.cut_the_power(&FRIENDS);
    }
    world.start(&FRIENDS);
    world.run_for(A_MINUTE);
    world.assert_whole(ANN);
    world.assert_plays_on(&[ANN, BO]);
}

#[test]
fn power_cuts_during_the_first_starts_cost_nothing() {
    ["killed", "transfer-departed"].into_iter().for_each(cut_the_power_during_the_first_starts);
}

#[test]
fn nor_do_they_let_a_false_log_pass_for_the_true_one() {
    cut_the_power_during_the_first_starts("aside-by-one");
}

#[test]
fn a_transfer_that_had_departed_ends_at_its_destination() {
    for name in ["transfer-departed", "transfer-arrived"] {
        let mut world = World::reopened(name);
        world.assert_whole(ANN);
        world.assert_plays_on(&[BO]);
    }
}

#[test]
fn one_that_had_not_is_made_again_even_to_a_cell_that_only_one_founder_had_stored() {
    for name in ["transfer-reserved", "birth"] {
        let mut world = World::reopened(name);
        assert_eq!(world.look(BO).cell, ISLAND);
        world.saves(BO, Action::Sail { cell: CellId(7) });
        world.run_for(A_MINUTE);
        world.assert_whole(ANN);
        world.assert_replicas_agree(BO);
    }
}

#[test]
fn promises_that_were_given_to_a_thaw_still_count() {
    let (mut world, promised, gone) = (World::stored("thaw"), [1, 4, 10, 17], [2, 7, 8, 13, 14]);
    let others = world.everybody().into_iter().filter(|peer| !promised.contains(peer) && !gone.contains(peer));
    world.start(&Vec::from_iter(others));
    world.run_for(A_MINUTE);
    for visitor in gone[..2].chunks(1) {
        world.start(visitor);
        world.run_for(A_MINUTE);
        world.cut_the_power(visitor);
    }
    world.saves(ANN, Action::Say { text: "can anybody hear me?".into() });
    world.assert_whole(ANN);

    world.start(&[&promised[..], &gone].concat());
    world.run_for(A_MINUTE);
    [promised[0], gone[4]].into_iter().for_each(|latecomer| world.assert_whole(latecomer));
    world.assert_plays_on(&[ANN]);
}

#[test]
fn a_majority_keeps_its_cell_though_one_voter_had_set_its_log_aside() {
    let mut world = World::stored("aside-by-one");
    world.start(&FRIENDS);
    world.run_for(A_MINUTE);
    world.assert_whole(ANN);
    [ANN, BO].into_iter().for_each(|friend| world.saves(friend, Action::Say { text: "hello again".into() }));
}

#[test]
fn a_voter_that_had_set_its_log_aside_for_a_false_one_follows_the_true_one() {
    let mut world = World::stored("aside-by-one");
    world.start(&FRIENDS);
    world.run_for(A_MINUTE);
    FRIENDS.into_iter().for_each(|friend| world.assert_whole(friend));
    world.assert_plays_on(&FRIENDS);
}

#[test]
fn a_log_that_every_voter_had_set_aside_is_not_lost() {
    let mut world = World::stored("aside-by-all");
    world.start(&FRIENDS);
    world.run_for(2 * A_MINUTE);
    world.assert_whole(ANN);
    world.assert_plays_on(&FRIENDS);
}

#[test]
fn a_world_that_once_accepted_a_loss_goes_on() {
    for name in ["loss-in-one-cell", "loss-searched", "loss-adopted"] {
        let mut world = World::reopened(name);
        world.assert_whole(ANN);
        world.assert_plays_on(&[ANN, BO]);
    }
}

/// The release searched the cells for Bo's avatar, and made him another. Only a successor can now tell that there is none.
#[test]
fn a_player_who_has_not_been_back_since_a_loss_took_his_avatar_plays_again_in_a_successor() {
    for (founder, follower) in [(BO, ANN), (ANN, BO)] {
        let mut world = World::reopened("loss-dated");
        assert!(world.status(BO).waiting.iter().any(|it| it.stops_play));
        let losses = world.refound(founder, &[follower]).unwrap();
        assert_eq!(losses, Losses { missing_avatars: [world.id(BO)].into(), ..Losses::default() });
        let told = world.follow(follower).unwrap().loss.unwrap();
        assert_eq!(told.avatar, if follower == BO { AvatarFate::Missing } else { AvatarFate::Kept });
        world.run_for(A_MINUTE);
        world.assert_whole(ANN);
        world.assert_plays_on(&[ANN, BO]);
    }
}

#[test]
fn the_history_that_a_friend_brings_back_never_passes_for_the_one_that_went_on() {
    for (first, second, has_rebooted) in [(ANN, BO, false), (BO, ANN, false), (ANN, BO, true), (BO, ANN, true)] {
        let mut world = World::stored("loss");
        if has_rebooted {
            world.cut_the_power(&[ANN, BO]);
        }
        for peer in [first, second] {
            world.start(&[peer]);
            world.run_for(A_MINUTE);
        }
        world.assert_whole(ANN);
        assert_eq!(world.status(ANN).restored, None);

        // A player who has been shown a history that was given up plays again after a restart.
        world.kill(&[BO]);
        world.start(&[BO]);
        world.run_for(A_MINUTE);
        world.assert_whole(BO);
        world.assert_plays_on(&[ANN, BO]);
        let shows_it = |reply: &Reply| match reply {
            Reply::View { scene } | Reply::Look { scene, .. } => {
                scene.stale.is_none() && scene.view.chat.iter().any(|line| line.text == "given up")
            }
            Reply::Events { events, .. } => {
                events.iter().any(|it| matches!(&it.event, Event::Said { text, .. } if text == "given up"))
            }
            _ => false,
        };
        assert!(!world.replies(ANN).iter().chain(world.replies(BO)).any(shows_it));
    }
}
