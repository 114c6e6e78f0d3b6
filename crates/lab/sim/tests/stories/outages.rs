//! Power cuts: many cells that lose their majority at once, and groups that they leave with no voter to spare.

use driftmoor_sim::Sim;
use peer::hostile::Lie;
use stage::scenario::DiskFate;
use stage::{Order, PeerNo};
use wire::CellId;

use crate::outsiders::replica;
use crate::telling::{Telling, secs};

#[test]
fn cells_that_lost_their_majority_together_resume_though_their_other_members_churned() {
    black_out(Sim::story("peers.online = 40\nworld.cell_kb = 10\nplayers.actions_per_s = 0.3"), 40);
}

/// Each peer hosts about 700, and so runs into the bounds on its lookups and copies.
#[test]
fn so_do_thousands_of_them() {
    black_out(Sim::story("peers.online = 40\nworld.cells_per_peer = 75\nworld.cell_kb = 1\nworld.view_kb = 0"), 120);
}

/// Three peers in five lose power, and others come and go before it returns.
fn black_out(mut sim: Sim, mended_within_s: u64) {
    let cells: Vec<_> = (0..sim.population().world().cells).map(CellId).collect();
    let (dark, lit): (Vec<_>, Vec<_>) = sim.peers().partition(|peer| peer.0 % 5 < 3);
    sim.run_for(secs(5));
    dark.iter().for_each(|peer| sim.crash(*peer, DiskFate::UnsyncedLost));
    sim.run_for(secs(5));
    assert!(cells.iter().filter(|cell| sim.judge().is_frozen(**cell)).count() > cells.len() * 2 / 3);

    for leaver in &lit[..3] {
        sim.leave(*leaver);
        sim.join(lit[3]);
        sim.run_for(secs(15));
    }
    dark.iter().for_each(|peer| sim.restart(*peer));
    sim.within(mended_within_s, "every group is whole", |sim| {
        let whole = |voters: Vec<_>| voters.len() == 9 && voters.iter().all(|voter| sim.is_running(*voter));
        cells.iter().all(|cell| whole(sim.voters(*cell)))
    });
    for player in sim.all_but(&lit[..3]) {
        sim.gets_through(5, player);
    }
    sim.assert_promises_kept();
}

/// One cell, on nine peers, so that nobody can be recruited. Its coordinator is the last of them.
fn group_of_nine() -> (Sim, Vec<PeerNo>) {
    let mut sim = Sim::story("peers.online = 9\nworld.cells_per_peer = 0.1\nplayers.actions_per_s = 1");
    sim.run_for(secs(25));
    let coordinator = sim.coordinator(CellId(0));
    let mut peers: Vec<_> = sim.peers().collect();
    peers.sort_by_key(|peer| Some(*peer) == coordinator);
    (sim, peers)
}

/// Swarm seed 200430.
#[test]
fn voters_that_never_came_back_from_a_power_cut_are_shed_before_one_that_did() {
    let (mut sim, peers) = group_of_nine();
    peers.iter().for_each(|peer| sim.crash(*peer, DiskFate::UnsyncedLost));
    peers[2..].iter().for_each(|peer| sim.restart(*peer));
    sim.gets_through(5, peers[8]);
    peers[2..4].iter().for_each(|peer| sim.leave(*peer));
    sim.crash(peers[4], DiskFate::Kept);
    sim.run_for(secs(4));

    sim.crash(peers[5], DiskFate::UnsyncedLost);
    peers[4..6].iter().for_each(|peer| sim.restart(*peer));
    peers[4..].iter().for_each(|player| sim.gets_through(20, *player));
    sim.assert_promises_kept();
}

/// Swarm seed 200006.
#[test]
fn a_group_of_four_sheds_a_dead_voter_and_so_outlasts_a_reboot() {
    let (mut sim, peers) = group_of_nine();
    peers[..4].iter().for_each(|peer| sim.crash(*peer, DiskFate::UnsyncedLost));
    sim.within(5, "four are shed", |sim| sim.voters(CellId(0)).len() == 5);
    sim.crash(peers[4], DiskFate::Kept);
    sim.leave(peers[5]);
    sim.run_for(secs(2));

    sim.crash(peers[6], DiskFate::UnsyncedLost);
    let back = sim.all_but(&peers[4..6]);
    back.iter().filter(|peer| !peers[7..].contains(peer)).for_each(|peer| sim.restart(*peer));
    back.iter().for_each(|player| sim.gets_through(20, *player));
    sim.assert_promises_kept();
}

/// The last to leave have every vote, and the first remember nobody who still has a seat.
#[test]
fn a_world_that_has_drained_mends_without_a_fresh_invite_in_whatever_order_its_peers_return() {
    for (seed, staying, apart_s) in [(1, 0, 0), (2, 2, 1)] {
        let mut sim =
            Sim::story(&format!("seed = {seed}\npeers.online = 48\nworld.cells_per_peer = 0.25\nworld.cell_kb = 10"));
        let (mut rng, mut peers) = (wire::Rng::with_seed(seed), Vec::from_iter(sim.peers()));
        sim.run_for(secs(10));
        rng.shuffle(&mut peers);
        for peer in &peers[..48 - staying] {
            sim.obey(Order::Terminate(*peer));
            sim.run_for(secs(3));
            sim.obey(Order::Vanish(*peer));
        }
        sim.run_for(secs(60));
        rng.shuffle(&mut peers);
        for &peer in &peers {
            if !sim.is_running(peer) {
                sim.restart(peer);
            }
            sim.run_for(secs(apart_s));
        }
        sim.within(60, "every group is whole", |sim| (0..12).all(|cell| sim.voters(CellId(cell)).len() == 9));
        peers.iter().for_each(|player| sim.gets_through(60, *player));
        sim.assert_promises_kept();
    }
}

/// So many voters miss that all their fellows leave for good, and that the cell's only vote goes to a peer whom they never knew.
fn stale_hosts_meet_a_lone_voter(seed: u64, hosts: usize) -> (Sim, Vec<PeerNo>) {
    stale_hosts_meet_an_heir(seed, hosts, 0)
}

/// From that peer the vote passes to so many newcomers, one after the other.
fn stale_hosts_meet_an_heir(seed: u64, hosts: usize, heirs: usize) -> (Sim, Vec<PeerNo>) {
    let mut sim =
        Sim::story(&format!("seed = {seed}\npeers.online = 14\nworld.cells_per_peer = 0.3\nworld.cell_kb = 10"));
    sim.run_for(secs(10));
    let voters = sim.voters(CellId(0));
    let (stale, mut last) = (&voters[..hosts], sim.all_but(&voters)[0]);
    stale.iter().for_each(|peer| sim.crash(*peer, DiskFate::Kept));
    sim.run_for(secs(5));
    sim.all_but(&[stale, &[last]].concat()).into_iter().for_each(|peer| sim.leave(peer));
    for _ in 0..heirs {
        let heir = sim.join(last);
        sim.gets_through(30, heir);
        sim.run_for(secs(5));
        sim.leave(std::mem::replace(&mut last, heir));
        sim.crash(last, DiskFate::Kept);
        sim.restart(last);
        sim.gets_through(30, last);
    }
    assert_eq!(sim.voters(CellId(0)), [last]);

    let mut invites: Vec<_> = (0..14).map(|_| sim.invite(last)).collect();
    if heirs > 0 {
        // An heir has never heard of them, so the newcomers would not meet them first.
        let contacts = Vec::from_iter(stale.iter().chain([&last]).map(|peer| sim.contact(*peer)));
        invites.iter_mut().for_each(|invite| invite.contacts = contacts.clone());
    }
    sim.pause(last);
    stale.iter().for_each(|peer| sim.restart(*peer));
    let newcomers: Vec<_> = invites.into_iter().map(|invite| sim.join_with(invite)).collect();
    sim.run_for(secs(5));
    sim.resume(last);
    (sim, [&newcomers, stale].concat())
}

#[test]
fn a_stale_host_whose_fellows_never_come_back_does_not_keep_a_lone_voter_from_recruiting() {
    for seed in 1..=3 {
        let (mut sim, players) = stale_hosts_meet_a_lone_voter(seed, 1);
        sim.within(60, "every group is whole", |sim| (0..4).all(|cell| sim.voters(CellId(cell)).len() == 9));
        players.into_iter().for_each(|player| sim.gets_through(60, player));
        sim.assert_promises_kept();
    }
}

#[test]
fn nor_do_two() {
    (1..=8).for_each(|seed| mends(stale_hosts_meet_a_lone_voter(seed, 2), 9));
}

/// So many outvote the branch of the lone voter's guests, and the group then has five voters or seven.
#[test]
fn nor_do_three_or_four() {
    for (seed, hosts) in [(1, 3), (2, 3), (3, 4), (4, 4)] {
        mends(stale_hosts_meet_a_lone_voter(seed, hosts), 5);
    }
}

#[test]
fn nor_do_they_after_the_vote_has_changed_hands_many_times_and_its_holder_has_restarted() {
    for (seed, heirs) in [(1, 1), (6, 1), (2, 3), (3, 8)] {
        mends(stale_hosts_meet_an_heir(seed, 2, heirs), 9);
    }
    for (seed, heirs) in [(1, 1), (2, 3), (3, 8)] {
        mends(stale_hosts_meet_an_heir(seed, 3, heirs), 5);
    }
}

#[track_caller]
fn mends((mut sim, players): (Sim, Vec<PeerNo>), voters: usize) {
    let is_whole = |sim: &mut Sim| {
        let hosted = sim.coordinator(CellId(0)).and_then(|it| Some(sim.peer(it)?.status().hosted)).unwrap_or_default();
        let has_nine = hosted.iter().any(|it| it.cell == CellId(0) && it.voters.len() + it.learners.len() >= 9);
        has_nine && sim.voters(CellId(0)).len() >= voters
    };
    sim.within(60, "the group is whole", is_whole);
    players.into_iter().for_each(|player| sim.gets_through(60, player));
    sim.run_for(secs(30));
    assert!(is_whole(&mut sim), "{:?}", sim.voters(CellId(0)));
    sim.assert_promises_kept();
}

/// The liar was removed before the cell froze. It shows how it came by its own seat, or how the one who replaced it did.
#[test]
fn the_hosts_of_a_frozen_cell_do_not_give_way_to_a_former_member() {
    let (mut sim, cell) = (Sim::story("peers.online = 22\nworld.cells_per_peer = 0.1\nworld.cell_kb = 0"), CellId(0));
    sim.run_for(secs(10));
    let replace = |sim: &mut Sim, voter| {
        let before = sim.voters(cell);
        sim.crash(voter, DiskFate::Kept);
        sim.within(30, "it is replaced", |sim| sim.voters(cell).len() == 9 && !sim.voters(cell).contains(&voter));
        sim.run_for(secs(2));
        let recruit = sim.voters(cell).into_iter().find(|it| !before.contains(it)).unwrap();
        (recruit, sim.shelf(recruit, cell))
    };
    let first = sim.voters(cell).into_iter().find(|it| Some(*it) != sim.coordinator(cell)).unwrap();
    let (liar, own) = replace(&mut sim, first);
    let (_, stolen) = replace(&mut sim, liar);
    sim.restart(liar);
    sim.within(30, "it has no seat", |sim| sim.shelf(liar, cell).is_empty());
    // A voter is believed for five minutes after its removal.
    sim.run_for(secs(310));

    let voters = sim.voters(cell);
    voters[2..].iter().for_each(|voter| sim.crash(*voter, DiskFate::Kept));
    let seats = |sim: &Sim| Vec::from_iter(sim.peers().map(|peer| replica(sim, peer, cell).map(|it| it.0)));
    let (before, lineage) = (seats(&sim), sim.lineage(liar).unwrap().chain());
    for _ in 0..90 {
        for victim in sim.all_but(&[&voters[2..], &[first, liar]].concat()) {
            let (member, victim) =
                (replica(&sim, victim, cell).map_or(wire::MemberId(1), |it| it.0), sim.contact(victim));
            let claims = [Lie::Lineage(lineage.clone()), Lie::Fenced, Lie::Coordinating { with: Vec::new() }];
            let proofs = [Lie::Credentials(member, own.clone()), Lie::Credentials(member, stolen.clone())];
            let lies = claims.into_iter().chain(proofs).chain([Lie::LostSeatIn(own.clone())]);
            sim.tamper(liar, |peer| lies.for_each(|lie| peer.lie(victim, cell, lie)));
        }
        sim.run_for(secs(1));
    }
    assert_eq!(seats(&sim), before);
}

#[test]
fn it_recruits_once_they_have_been_stopped_and_their_word_has_lapsed() {
    let (mut sim, players) = stale_hosts_meet_a_lone_voter(1, 2);
    sim.run_for(secs(40));
    players[players.len() - 2..].iter().for_each(|stale| sim.crash(*stale, DiskFate::Kept));
    sim.within(400, "the group is whole", |sim| sim.voters(CellId(0)).len() == 9);
}

/// Its partners have forgotten their sessions with it, so what it says on waking is lost.
#[test]
fn a_peer_that_was_paused_soon_gives_up_the_seats_that_it_has_lost() {
    for pause in [8, 40] {
        let (mut sim, sleeper) = (Sim::story("peers.online = 16\nworld.cells_per_peer = 2"), PeerNo(5));
        sim.run_for(secs(30));
        sim.pause(sleeper);
        sim.run_for(secs(pause));
        sim.resume(sleeper);
        sim.run_for(secs(15));
        let me = sim.id(sleeper);
        let mut claimed = sim.status(sleeper).hosted;
        claimed.retain(|it| it.voters.contains(&me) && !sim.voters(it.cell).contains(&sleeper));
        assert!(claimed.is_empty(), "{} false seats after {pause} s", claimed.len());
    }
}

#[test]
fn two_chains_of_guests_have_nine_voters_once_their_founder_has_gone() {
    let mut sim =
        Sim::story("peers.online = 40\npeers.invites = 'chained'\nworld.cells_per_peer = 0.03\nworld.cell_kb = 10");
    sim.leave(stage::FOUNDER);
    sim.run_for(secs(60));
    let voters = sim.voters(CellId(0)).len();
    assert_eq!(voters, 9);
}

#[test]
fn of_two_chains_of_guests_the_longer_has_four_votes_of_nine_in_every_group_and_seats_then_stay() {
    // The first chain has 32 peers.
    let mut sim =
        Sim::story("peers.online = 45\npeers.invites = 'chained'\nworld.cells_per_peer = 0.2\nworld.cell_kb = 10");
    let longer = sim.lineage(PeerNo(1)).and_then(|it| it.branch()).expect("a guest has a branch");
    sim.leave(stage::FOUNDER);
    sim.run_for(secs(90));
    let groups = |sim: &Sim| Vec::from_iter((0..sim.population().world().cells).map(|cell| sim.voters(CellId(cell))));
    let is_of_longer = |peer: &&PeerNo| sim.lineage(**peer).is_some_and(|it| it.branches().any(|it| it == longer));
    for voters in groups(&sim) {
        assert_eq!((voters.iter().filter(is_of_longer).count(), voters.len()), (4, 9));
    }
    let settled = sim.now();
    sim.run_for(secs(60));
    assert!(!sim.notes().iter().any(|(at, _, note)| *at > settled && matches!(note, peer::Note::Copied { .. })));
    sim.assert_promises_kept();
}

/// The second branch comes while only four of the first are online, and so has five seats in every group.
#[test]
fn so_have_two_branches_of_any_sizes_and_one_that_is_much_larger_is_the_minority() {
    for (seed, friends, guests) in [(1, 5, 5), (2, 5, 12), (3, 7, 8), (4, 12, 5)] {
        let mut sim = crate::small_worlds::founded(seed, 1);
        let invites = [(); 2].map(|_| crate::guests::invite(&mut sim, stage::FOUNDER));
        let join = |sim: &mut Sim, branch: usize, count| {
            let joined = Vec::from_iter((0..count).map(|_| sim.join_with(invites[branch].clone())));
            joined.iter().for_each(|peer| sim.gets_through(30, *peer));
            joined
        };
        let (first, second) = (join(&mut sim, 0, friends), join(&mut sim, 1, guests));
        first[4..].iter().chain([&stage::FOUNDER]).for_each(|peer| sim.leave(*peer));
        sim.run_for(secs(20));
        first[4..].iter().for_each(|peer| sim.restart(*peer));
        sim.run_for(secs(60));

        let voters = sim.voters(CellId(0));
        let votes = [&first, &second].map(|branch| voters.iter().filter(|it| branch.contains(it)).count());
        let is_fair = match votes {
            [5, 4] => friends < 2 * guests,
            [4, 5] => guests < 2 * friends,
            _ => false,
        };
        assert!(is_fair, "{friends} and {guests} peers have {votes:?} votes");
        sim.run_for(secs(30));
        assert_eq!(sim.voters(CellId(0)), voters, "no seat moves for nothing");
        sim.assert_promises_kept();
    }
}

#[test]
fn five_outsiders_get_a_vote_in_every_group_of_a_world_that_is_larger_than_a_routing_table() {
    let mut sim =
        Sim::story("peers.online = 44\npeers.invites = 'shared'\nworld.cells_per_peer = 0.25\nworld.cell_kb = 10");
    let invites = Vec::from_iter((0..3).map(|_| crate::guests::invite(&mut sim, stage::FOUNDER)));
    let mut outsiders = Vec::from_iter(invites.into_iter().map(|invite| sim.join_with(invite)));
    // The first guest has an invite of its own.
    outsiders.extend([stage::FOUNDER, PeerNo(1)]);
    let cells = Vec::from_iter((0..sim.population().world().cells).map(CellId));
    sim.within(120, "all five vote everywhere", |sim| {
        cells.iter().all(|cell| outsiders.iter().all(|outsider| sim.voters(*cell).contains(outsider)))
    });
    sim.assert_promises_kept();
}
