//! A cell's voters meet after a former member has given some of them a false log, and go back to the true one.

use api::{Request, Trouble};
use driftmoor_sim::Sim;
use peer::Guard;
use peer::hostile::{Forgery, Lie};
use stage::scenario::DiskFate;
use stage::{FOUNDER, PeerNo};
use wire::{CellId, Epoch, MemberId};

use crate::forgeries::{FRIENDS, displace, each_alone, friends_and_liars, liars_among, log_of, seat, seats_of};
use crate::outsiders::replica;
use crate::pretenders::tell;
use crate::small_worlds::world_of;
use crate::telling::{Telling, is_saved, secs};

/// All go offline. Each dupe comes alone, and takes a log in which the dupes vote. The liars then leave.
fn mislead(sim: &mut Sim, liars: [PeerNo; 2], island: CellId, dupes: &[PeerNo], epoch: Epoch) {
    let (seats, shelf) = (seats_of(sim, dupes, island), sim.shelf(FOUNDER, island));
    sim.all_but(&liars).into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    for (&dupe, &(to, _)) in dupes.iter().zip(&seats) {
        sim.restart(dupe);
        sim.run_for(secs(3));
        let forgery = Forgery { to, epoch, ..log_of(sim, liars[0], &seats, &[]) };
        tell(sim, liars[0], dupe, island, [Lie::Forgery(shelf.clone(), forgery)]);
        sim.run_for(secs(2));
        assert_eq!(peer::stored::set_aside(&sim.shelf(dupe, island)), Some(to));
        sim.crash(dupe, DiskFate::Kept);
    }
    liars.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
}

/// Whether the founder plays on the true island, once these owners have accepted a loss.
fn is_back(sim: &mut Sim, owners: &[PeerNo], last_words: &str) -> bool {
    sim.run_for(secs(60));
    owners.iter().for_each(|&it| _ = sim.ask(it, |tag| Request::Vouch { tag, accept_loss: true }));
    sim.run_for(secs(30));
    // A player who has been in the false cell may stop with `forked`, until its peer restarts.
    for &owner in owners {
        if sim.status(owner).alarms.iter().any(|it| it.trouble == Trouble::Forked) {
            sim.leave(owner);
            sim.restart(owner);
        }
    }
    let is_shown = |sim: &mut Sim| {
        sim.run_for(secs(1));
        sim.is_in_play(FOUNDER) && sim.look(FOUNDER).view.chat.iter().any(|it| it.text == last_words)
    };
    sim.run_until(secs(60), is_shown) && is_saved(sim.say(FOUNDER, "back again"))
}

fn friends(count: usize) -> Vec<PeerNo> {
    Vec::from_iter((0..count).map(|it| PeerNo(it as _)))
}

#[test]
fn the_true_log_comes_back_however_many_were_misled() {
    for (count, dupes) in [(2, 0..2), (3, 1..3), (3, 0..3), (4, 1..4), (5, 2..5), (5, 0..5)] {
        let ((mut sim, liars, island), friends) = (liars_among(count), friends(count));
        mislead(&mut sim, liars, island, &friends[dupes.clone()], Epoch(5000));
        friends.iter().for_each(|&it| sim.restart(it));
        sim.within(60, &format!("{dupes:?} of {count} see an alarm"), |sim| {
            sim.status(friends[dupes.start]).alarms.iter().any(|it| it.trouble == Trouble::Forged)
        });
        assert!(is_back(&mut sim, &friends, "in the beginning"), "{dupes:?} of {count}");
        friends.iter().for_each(|&it| sim.gets_through(30, it));
    }
}

#[test]
fn so_it_does_though_the_false_cell_has_run_for_a_while_and_in_a_later_era() {
    for epoch in [Epoch(5000), Epoch(2_000_005)] {
        let (mut sim, liars, island) = friends_and_liars();
        mislead(&mut sim, liars, island, &FRIENDS[1..], epoch);
        FRIENDS[1..].iter().for_each(|&it| sim.restart(it));
        sim.run_for(secs(120));
        sim.restart(FOUNDER);
        assert!(is_back(&mut sim, &FRIENDS, "in the beginning"), "{epoch}");
    }
}

#[test]
fn a_restart_before_the_owners_word_changes_nothing() {
    let (mut sim, liars, island) = friends_and_liars();
    mislead(&mut sim, liars, island, &FRIENDS, Epoch(5000));
    FRIENDS.into_iter().for_each(|it| sim.restart(it));
    sim.run_for(secs(20));
    each_alone(&mut sim, |_, _| {});
    assert!(is_back(&mut sim, &FRIENDS, "in the beginning"));
}

#[test]
fn a_log_that_gave_way_to_a_false_seat_comes_back_too() {
    let (mut sim, liars, island) = friends_and_liars();
    each_alone(&mut sim, |sim, friend| assert!(displace(sim, liars[0], friend, island, MemberId(100), Epoch(5000))));
    liars.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    assert!(is_back(&mut sim, &FRIENDS, "in the beginning"));
}

/// Nothing shows their disks to be old, so they refute the truth. That must change nothing.
#[test]
fn a_newcomer_is_followed_though_every_voter_has_been_rolled_back() {
    let (mut sim, cell) = (world_of(3), CellId(0));
    FRIENDS.into_iter().for_each(|it| sim.back_up(it));
    let newcomer = sim.join(FOUNDER);
    sim.gets_through(20, newcomer);
    sim.within(60, "it votes", |sim| sim.voters(cell).contains(&newcomer));
    sim.run_for(secs(10));
    assert!(is_saved(sim.say(newcomer, "the newcomer was here")));
    sim.run_for(secs(2));
    FRIENDS.into_iter().for_each(|it| sim.crash_leaving(it, DiskFate::Old, |_| Guard::default()));
    for friend in FRIENDS {
        sim.restart(friend);
        sim.run_for(secs(20));
        sim.crash(friend, DiskFate::Kept);
    }
    FRIENDS.into_iter().for_each(|it| sim.restart(it));
    sim.run_for(secs(60));
    for friend in FRIENDS {
        assert!(sim.status(friend).alarms.iter().any(|it| it.trouble == Trouble::Forged));
        assert_eq!(replica(&sim, friend, cell).unwrap().1.voters.len(), 4);
    }
}

#[test]
fn so_it_does_if_the_owners_give_their_word_one_by_one() {
    let (mut sim, liars, island) = friends_and_liars();
    mislead(&mut sim, liars, island, &FRIENDS, Epoch(5000));
    FRIENDS.into_iter().for_each(|it| sim.restart(it));
    for owner in [PeerNo(2), PeerNo(1)] {
        sim.run_for(secs(40));
        sim.ask(owner, |tag| Request::Vouch { tag, accept_loss: true });
    }
    assert!(is_back(&mut sim, &[FOUNDER], "in the beginning"));
}

/// One of the two may be an old disk, and the third may have known of a newcomer.
#[test]
#[should_panic(expected = "known issue 243: the false cell stays")]
fn so_it_does_if_the_third_voter_never_comes() {
    let (mut sim, liars, island) = friends_and_liars();
    mislead(&mut sim, liars, island, &FRIENDS[..2], Epoch(5000));
    FRIENDS[..2].iter().for_each(|&it| sim.restart(it));
    assert!(is_back(&mut sim, &FRIENDS[..2], "in the beginning"), "known issue 243: the false cell stays");
}

/// She gives two a false log, and then dismisses them, so that they take up their copies. The third has lost its disk.
#[test]
#[should_panic(expected = "known issue 241: the cell stays stopped")]
fn two_outdated_voters_go_on_without_a_third_that_has_no_replica() {
    let (mut sim, liars, island) = friends_and_liars();
    let (wiped, others, invite) = (PeerNo(1), [FOUNDER, PeerNo(2)], sim.invite(liars[1]));
    let (seats, shelf) = (seats_of(&sim, &others, island), sim.shelf(FOUNDER, island));
    sim.crash(wiped, DiskFate::Empty);
    others.into_iter().for_each(|it| sim.crash(it, DiskFate::Kept));
    for (friend, &(to, _)) in others.into_iter().zip(&seats) {
        sim.restart(friend);
        sim.run_for(secs(3));
        let forgery = Forgery { to, ..log_of(&sim, liars[0], &seats, &[]) };
        tell(&mut sim, liars[0], friend, island, [Lie::Forgery(shelf.clone(), forgery)]);
        sim.run_for(secs(2));
        tell(&mut sim, liars[0], friend, island, [Lie::Dismiss(to)]);
        sim.run_for(secs(2));
        assert!(seat(&sim, friend, island) == Some(to) && peer::stored::is_outdated(&sim.shelf(friend, island)));
        sim.crash(friend, DiskFate::Kept);
    }
    sim.crash(liars[0], DiskFate::Kept);
    others.into_iter().for_each(|it| sim.restart(it));
    sim.restart_with(wiped, invite);
    assert!(is_back(&mut sim, &others, "in the beginning"), "known issue 241: the cell stays stopped");
}
