//! One invited person who runs thirty unaltered peers among five friends.

use api::{InviteOptions, Reply, Request};
use driftmoor_sim::Sim;
use peer::stored;
use stage::scenario::DiskFate;
use stage::{FOUNDER, Order, PeerNo};
use wire::{CellId, Invite};

use crate::invitations::expel;
use crate::telling::{Telling, secs};

const FRIENDS: u32 = 5;

fn is_guest(peer: PeerNo) -> bool {
    peer.0 >= FRIENDS
}

pub fn invite(sim: &mut Sim, maker: PeerNo) -> Invite {
    match sim.ask(maker, |tag| Request::Invite { tag, options: InviteOptions::default() }) {
        Reply::Invite { invite, .. } => invite.parse().unwrap(),
        other => panic!("{maker} gave no invite: {other:?}"),
    }
}

/// Everybody plays, and so cells are born all through the story.
fn founded(peers: u32) -> Sim {
    let cells_per_peer = 40.0 / f64::from(peers);
    let keys = "world.start = 'founded'\nplayers.actions_per_s = 0.3";
    Sim::story(&format!("{keys}\npeers.online = {peers}\nworld.cells_per_peer = {cells_per_peer}"))
}

/// The voters of each cell that has been born.
fn groups(sim: &mut Sim) -> Vec<Vec<PeerNo>> {
    sim.judge();
    (0..sim.population().world().cells).map(|cell| sim.voters(CellId(cell))).filter(|it| !it.is_empty()).collect()
}

/// The friends' and the guest's votes, in each of them.
fn votes(sim: &mut Sim) -> Vec<(usize, usize)> {
    let count = |voters: Vec<_>| {
        let guests = voters.iter().filter(|voter| is_guest(**voter)).count();
        (voters.len() - guests, guests)
    };
    groups(sim).into_iter().map(count).collect()
}

/// Looks at every group as its disks show it, every few milliseconds.
#[track_caller]
fn watch(sim: &mut Sim, seconds: u64) {
    let has_majority = |sim: &mut Sim| votes(sim).iter().any(|(friends, guests)| guests > friends);
    assert!(!sim.run_until(secs(seconds), has_majority), "the guest has a majority: {:?}", votes(sim));
}

/// Every group comes to have so many voters, with the guest in the minority. Cells that are born meanwhile are only watched.
#[track_caller]
fn settles_at(sim: &mut Sim, voters: usize) {
    sim.judge();
    let born: Vec<_> =
        (0..sim.population().world().cells).map(CellId).filter(|it| !sim.voters(*it).is_empty()).collect();
    watch(sim, 20);
    for _ in 0..10 {
        let is_settled = |group: Vec<PeerNo>| {
            let guests = group.iter().filter(|voter| is_guest(**voter)).count();
            group.len() == voters && 2 * guests < voters && group.iter().all(|voter| sim.is_running(*voter))
        };
        if born.iter().all(|cell| is_settled(sim.voters(*cell))) {
            return;
        }
        watch(sim, 1);
    }
    panic!("not all have {voters} running voters: {:?}", groups(sim));
}

/// The first ten come by the guest's own invite, and they invite the rest.
fn thirty_guests(sim: &mut Sim, inviter: PeerNo) -> Vec<PeerNo> {
    let (own, mut guests) = (invite(sim, inviter), Vec::new());
    for number in 0..30 {
        guests.push(if number < 10 { sim.join_with(own.clone()) } else { sim.join(guests[number - 10]) });
        watch(sim, 1);
    }
    guests
}

fn is_warned(sim: &mut Sim, friend: PeerNo) -> bool {
    !sim.status(friend).dominated.is_empty()
}

fn quits_and_freezes_nothing(mut sim: Sim, guests: &[PeerNo], online: &[PeerNo]) {
    guests.iter().for_each(|guest| sim.crash(*guest, DiskFate::Empty));
    online.iter().for_each(|friend| sim.gets_through(30, *friend));
    sim.run_for(secs(30));
    let report = sim.conclude();
    assert!(report.violations().is_empty() && report.figure("frozen.cells_ever") == Some(0.0), "{}", report.summary());
}

#[test]
fn a_guest_with_thirty_peers_never_has_a_majority_and_its_quitting_freezes_nothing() {
    let mut sim = founded(FRIENDS);
    let guests = thirty_guests(&mut sim, FOUNDER);
    settles_at(&mut sim, 9);

    // Each friend takes a break, the founder too, until only three are online.
    let [ada, bob, cid, dot, eve] = [0, 1, 2, 3, 4].map(PeerNo);
    sim.leave(ada);
    settles_at(&mut sim, 7);
    sim.restart(ada);
    settles_at(&mut sim, 9);
    sim.crash(ada, DiskFate::Kept);
    sim.crash(bob, DiskFate::UnsyncedLost);
    settles_at(&mut sim, 5);
    for (comes, goes) in [(ada, dot), (bob, eve)] {
        sim.restart(comes);
        settles_at(&mut sim, 7);
        sim.crash(goes, DiskFate::Kept);
        settles_at(&mut sim, 5);
    }
    assert!(!is_warned(&mut sim, ada) && !is_warned(&mut sim, bob));
    quits_and_freezes_nothing(sim, &guests, &[ada, bob, cid]);
}

#[test]
fn nor_does_one_that_comes_while_only_three_friends_are_online() {
    let mut sim = founded(FRIENDS);
    [0, 4].into_iter().for_each(|friend| sim.leave(PeerNo(friend)));
    let guests = thirty_guests(&mut sim, PeerNo(1));
    settles_at(&mut sim, 5);
    [0, 4].into_iter().for_each(|friend| sim.restart(PeerNo(friend)));
    // The branch of the friend who invited the guest is a minority too.
    settles_at(&mut sim, 7);
    quits_and_freezes_nothing(sim, &guests, &[0, 1, 2, 3, 4].map(PeerNo));
}

#[test]
fn nor_does_it_while_two_friends_are_replaced_who_are_too_old_or_expelled() {
    for are_too_old in [true, false] {
        let (mut sim, unfit) = (founded(FRIENDS), [3, 4].map(PeerNo));
        thirty_guests(&mut sim, FOUNDER);
        for peer in sim.all_but(&unfit).into_iter().filter(|_| are_too_old) {
            sim.obey(Order::Install(peer));
            sim.crash(peer, DiskFate::Kept);
            sim.restart(peer);
            sim.run_for(secs(1));
        }
        settles_at(&mut sim, 9);
        if are_too_old {
            sim.obey(Order::Switch(FOUNDER));
        } else {
            assert!(unfit.into_iter().all(|friend| expel(&mut sim, FOUNDER, friend)));
        }
        settles_at(&mut sim, 5);
        sim.assert_promises_kept();
    }
}

#[test]
fn nor_does_one_whose_friends_all_came_by_one_invite() {
    let mut sim = founded(1);
    let shared = invite(&mut sim, FOUNDER);
    let friends: Vec<_> = (1..FRIENDS).map(|_| sim.join_with(shared.clone())).collect();
    sim.run_for(secs(20));
    let guests = thirty_guests(&mut sim, friends[0]);
    settles_at(&mut sim, 9);
    [FOUNDER, friends[0]].into_iter().for_each(|friend| sim.leave(friend));
    settles_at(&mut sim, 5);
    quits_and_freezes_nothing(sim, &guests, &friends[1..]);
}

#[test]
fn where_too_few_are_outside_a_branch_groups_are_whole_and_status_warns_until_there_are_enough() {
    let mut sim = founded(1);
    let public = invite(&mut sim, FOUNDER);
    (0..12).for_each(|_| _ = sim.join_with(public.clone()));
    let sizes = |sim: &mut Sim| votes(sim).into_iter().map(|(one, other)| one + other).collect::<Vec<_>>();
    sim.run_for(secs(30));
    assert!(sizes(&mut sim).iter().all(|size| *size == 9));
    let status = sim.status(FOUNDER);
    assert_eq!(status.dominated.len(), 1);
    assert_eq!(
        (status.dominated[0].invited_by, status.dominated[0].cells.len()),
        (sim.id(FOUNDER), status.hosted.len())
    );

    let second = sim.join(FOUNDER);
    sim.run_for(secs(60));
    assert!(sizes(&mut sim).iter().all(|size| *size == 9));
    assert!(is_warned(&mut sim, FOUNDER) && is_warned(&mut sim, second));

    let third = sim.join(FOUNDER);
    sim.within(60, "the three outvote the rest", |sim| sizes(sim).iter().all(|size| *size == 5));
    sim.run_for(secs(2));
    assert!([FOUNDER, second, third].into_iter().all(|friend| !is_warned(&mut sim, friend)));
    sim.assert_promises_kept();
}

#[test]
fn a_friend_who_can_take_no_seats_keeps_no_group_small() {
    let mut sim = founded(1);
    let public = invite(&mut sim, FOUNDER);
    (0..12).for_each(|_| _ = sim.join_with(public.clone()));
    sim.join(FOUNDER);
    sim.run_for(secs(20));
    let third = sim.join(FOUNDER);
    sim.limit(third, peer::Limits { disk: Some(1 << 20), upload_kbit: None });
    sim.run_for(secs(40));
    // It still helps to found cells, which weigh nothing at first.
    let sizes: Vec<_> = groups(&mut sim).iter().filter(|it| !it.contains(&third)).map(|it| it.len()).collect();
    assert!(sizes.len() >= 10 && sizes.iter().all(|size| *size == 9), "{sizes:?}");
    assert!(is_warned(&mut sim, FOUNDER));
    sim.assert_promises_kept();
}

#[test]
fn a_large_world_in_which_nearly_everybody_came_by_one_invite_has_whole_groups() {
    let mut sim = founded(3);
    let public = invite(&mut sim, FOUNDER);
    for _ in 0..150 {
        sim.join_with(public.clone());
        sim.run_for(secs(1) / 20);
    }
    sim.within(60, "every group has nine voters", |sim| votes(sim).iter().all(|(one, other)| one + other == 9));
    sim.assert_promises_kept();
}

/// No group has fewer than so many voters at any moment.
#[track_caller]
fn keeps_voters(sim: &mut Sim, seconds: u64, fewest: usize) {
    let is_short = |sim: &mut Sim| groups(sim).iter().any(|voters| voters.len() < fewest);
    assert!(!sim.run_until(secs(seconds), is_short), "a group has fewer than {fewest} voters: {:?}", groups(sim));
}

fn plays_on_without(mut sim: Sim, lost: [PeerNo; 2]) {
    lost.into_iter().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.all_but(&lost).into_iter().for_each(|friend| sim.gets_through(30, friend));
    let report = sim.conclude();
    assert!(report.violations().is_empty() && report.figure("frozen.cells_ever") == Some(0.0), "{}", report.summary());
}

#[test]
fn friends_who_came_by_one_invite_play_on_when_the_founders_house_goes_dark() {
    for friends in [3, 5, 12] {
        let mut sim = founded(1);
        let (spare, shared) = (sim.join(FOUNDER), invite(&mut sim, FOUNDER));
        (0..friends).for_each(|_| _ = sim.join_with(shared.clone()));
        sim.run_for(secs(30));
        keeps_voters(&mut sim, 10, 9.min(friends + 2));
        plays_on_without(sim, [FOUNDER, spare]);
    }
}

#[test]
fn a_newcomer_by_another_invite_costs_nobody_a_vote() {
    let mut sim = founded(1);
    let shared = invite(&mut sim, FOUNDER);
    (0..3).for_each(|_| _ = sim.join_with(shared.clone()));
    sim.run_for(secs(20));
    let newcomer = sim.join(FOUNDER);
    keeps_voters(&mut sim, 30, 4);
    plays_on_without(sim, [FOUNDER, newcomer]);
}

#[test]
fn a_chain_of_invites_leaves_every_group_able_to_spare_any_two() {
    for length in [5, 8, 14] {
        let mut sim = founded(1);
        (1..length).fold(FOUNDER, |inviter, _| {
            let guest = sim.join(inviter);
            sim.within(30, "the guest plays", |sim| sim.is_in_play(guest));
            guest
        });
        sim.run_for(secs(30));
        keeps_voters(&mut sim, 10, 5);
        plays_on_without(sim, [FOUNDER, PeerNo(1)]);
    }
}

#[test]
fn nobody_loses_a_vote_because_a_member_who_would_get_none_lags() {
    for seed in 1..=4 {
        // Two chains of invites, whose founder has gone.
        let mut sim = crate::small_worlds::founded(seed, 1);
        for length in [4, 5] {
            (0..length).fold(FOUNDER, |inviter, _| {
                let guest = sim.join(inviter);
                sim.gets_through(10, guest);
                guest
            });
        }
        sim.leave(FOUNDER);
        let group = |sim: &mut Sim| {
            let coordinator = sim.coordinator(CellId(0)).expect("there is one");
            stored::logged_group(&sim.shelf(coordinator, CellId(0))).expect("it has a replica")
        };
        sim.run_for(secs(30));
        let before = group(&mut sim);
        for (_, learner) in &before.learners {
            let learner = sim.number(*learner);
            sim.condition(learner, |it| it.fsync = secs(1) / 2);
            for _ in 0..3 {
                sim.say(PeerNo(1), "is everybody keeping up?");
                sim.run_for(secs(1));
            }
            sim.condition(learner, |_| {});
            sim.run_for(secs(1));
        }
        assert!(!before.learners.is_empty());
        assert_eq!(group(&mut sim), before);
    }
}
