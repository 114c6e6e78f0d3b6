//! Whole overlays: joining, churning, splitting and merging.

#[allow(dead_code, reason = "some of the harness serves only the measurements")]
mod net;

use driftmoor_overlay::{CLOSEST, Key};
use net::{EVENING, Net, index};

/// Each of 200 lookups, from anywhere, meets one of a cell's four hosts.
fn assert_cells_are_found(net: &mut Net) {
    let (directory, first) = (net.directory(), net.searches.len());
    for _ in 0..200 {
        let peer = net.anybody();
        net.find_cell(peer, &directory, 4);
    }
    net.run(5.0);
    assert_eq!(net.searches[first..].iter().filter(|search| search.found.is_none()).count(), 0);
}

fn assert_merged(net: &mut Net) {
    let known = net.neighbours_known(CLOSEST);
    assert!(known > 0.99, "peers know only {known} of their neighbours");
    assert!(net.up().iter().all(|&peer| net.overlay(peer).is_joined()));
    assert_cells_are_found(net);
}

#[test]
fn a_founder_is_joined_and_finds_nobody() {
    let mut net = Net::settled(1, 1);
    let key = net.any_key();
    let search = net.find_peers(0, key);
    assert!(net.overlay(0).is_joined());
    assert_eq!(net.searches[search].done, Some((Default::default(), Vec::new())));
}

#[test]
fn in_a_small_world_a_lookup_finds_everybody_else() {
    let mut net = Net::settled(1, 2);
    for size in 2..=14 {
        let newcomer = net.invite(size - 2);
        assert!(!net.overlay(newcomer).is_joined());
        net.run(3.0);
        let key = net.any_key();
        let search = net.find_peers(0, key);
        net.run(3.0);
        let mut others = net.directory().closest(key, size);
        others.retain(|contact| index(contact) != 0);
        assert_eq!(net.searches[search].done.as_ref().unwrap().1, others);
        assert!(net.up().iter().all(|&peer| net.overlay(peer).is_joined() && net.overlay(peer).len() == size - 1));
    }
}

#[test]
fn a_world_grows_from_one_founder_to_two_thousand_peers() {
    let mut net = Net::settled(1, 3);
    for _ in 1..2000 {
        let inviter = net.anybody();
        net.invite(inviter);
        net.run(0.02);
    }
    net.run(20.0);
    assert_merged(&mut net);
}

#[test]
fn a_newcomer_finds_a_cell_at_once_and_its_neighbours_know_it_in_seconds() {
    let mut net = Net::settled(2000, 4);
    let directory = net.directory();
    let newcomer = net.invite(0);
    let search = net.find_cell(newcomer, &directory, 4);
    net.run(1.0);
    assert!(net.searches[search].found.is_some());
    net.run(2.0);
    let contact = net.peers[newcomer].contact;
    let key = Key::of_peer(contact.id);
    for neighbour in directory.closest(key, 10) {
        assert_eq!(net.overlay(index(&neighbour)).closest(key, 1), [contact]);
    }
}

#[test]
fn under_churn_tables_stay_true_and_cheap_though_some_pairs_cannot_talk() {
    let mut net = Net::settled(2000, 5);
    net.unreachable = 0.05;
    net.churn(900, EVENING);
    net.packets = 0.0;
    net.churn(60, EVENING);
    let packets = net.packets / 60.0 / 2000.0;
    assert!(packets < 3.0, "{packets} packets a second");
    assert!(net.dead_share() < 0.07, "{} of contacts are dead", net.dead_share());
    assert!(net.up().iter().all(|&peer| net.overlay(peer).contacts().len() <= 140));
    assert_cells_are_found(&mut net);
}

#[test]
fn lookups_find_the_closest_living_peers_under_churn() {
    let mut net = Net::settled(2000, 6);
    net.churn(300, EVENING);
    net.run(5.0);
    let (directory, mut right) = (net.directory(), 0);
    for _ in 0..50 {
        let (peer, key) = (net.anybody(), net.any_key());
        let search = net.find_peers(peer, key);
        net.run(3.0);
        let (_, closest) = net.searches[search].done.as_ref().unwrap();
        assert_eq!(closest.len(), CLOSEST);
        assert!(closest.iter().all(|contact| net.is_up(index(contact)) && index(contact) != peer));
        right += directory.closest(key, CLOSEST).iter().filter(|contact| closest.contains(contact)).count();
    }
    assert!(right >= 950, "only {right} of 1000");
}

#[test]
fn when_half_the_world_vanishes_at_once_the_dead_are_soon_forgotten() {
    let mut net = Net::settled(2000, 7);
    (0..1000).for_each(|peer| _ = net.kill(peer));
    assert_cells_are_found(&mut net);
    net.run(240.0);
    assert!(net.dead_share() < 0.1, "{} of contacts are dead", net.dead_share());
}

#[test]
fn a_split_world_merges_within_twenty_seconds() {
    for (peers, minority, seconds) in [(2, 2, 600), (14, 3, 600), (2000, 2, 300), (500, 10, 1800), (500, 500, 600)] {
        let mut net = Net::settled(peers, 8);
        net.peers.iter_mut().step_by(minority).for_each(|peer| peer.side = 1);
        if peers > 14 {
            net.churn(seconds, EVENING)
        } else {
            net.run(seconds as f64)
        }
        let across = |peer: usize| {
            let table = net.overlay(peer).closest(Key::of_peer(net.peers[peer].contact.id), usize::MAX);
            table.iter().any(|contact| net.peers[index(contact)].side != net.peers[peer].side)
        };
        assert!(!net.up().into_iter().all(across), "the split was never noticed");
        net.peers.iter_mut().for_each(|peer| peer.side = 0);
        net.run(20.0);
        assert_merged(&mut net);
    }
}

#[test]
fn a_world_restarts_in_any_order() {
    for (peers, gap) in [(2, 300.0), (14, 60.0), (1000, 0.3)] {
        let mut net = Net::settled(peers, 9);
        let mut disks: Vec<_> = (0..peers).map(|peer| (peer, net.kill(peer))).collect();
        net.rng.shuffle(&mut disks);
        for (peer, known) in disks {
            net.run(gap);
            net.start(peer, known);
        }
        net.run(20.0);
        assert_merged(&mut net);
    }
}

#[test]
fn a_peer_returns_through_the_one_remembered_contact_that_still_lives() {
    let mut net = Net::settled(1000, 10);
    let known = net.kill(0);
    known[..known.len() - 1].iter().for_each(|contact| _ = net.kill(index(contact)));
    net.run(120.0);
    net.start(0, known);
    let search = net.find_cell(0, &net.directory(), 4);
    net.run(5.0);
    assert!(net.searches[search].found.is_some() && net.overlay(0).is_joined());
}

#[test]
fn a_peer_that_is_cut_off_says_so_and_still_remembers_everybody() {
    let mut net = Net::settled(500, 11);
    let remembered = net.overlay(0).contacts().len();
    net.peers[0].side = 1;
    net.run(120.0);
    assert!(net.overlay(0).is_empty() && !net.overlay(0).is_joined());
    assert_eq!(net.overlay(0).contacts().len(), remembered);
}

#[test]
fn peers_who_return_together_and_remember_only_each_other_find_the_world_by_their_address_books() {
    for (friends, regulars, seconds) in [(2, 1, 60.0), (2, 12, 15.0), (3, 5, 30.0), (8, 5, 30.0), (24, 5, 60.0)] {
        let mut net = Net::settled(250, 12);
        let all: Vec<_> = net.peers.iter().map(|peer| peer.contact).collect();
        (0..all.len() - regulars).for_each(|peer| _ = net.kill(peer));
        // The regulars never met them.
        for regular in all.len() - regulars..all.len() {
            net.start(regular, all[all.len() - regulars..].to_vec());
        }
        for friend in 0..friends {
            net.start(friend, all[..friends].to_vec());
            let overlay = net.peers[friend].overlay.take().unwrap();
            net.peers[friend].overlay = Some(overlay.with_address_book(all[friends..].to_vec()));
        }
        net.run(seconds);
        let knows_more = |friend| net.overlay(friend).len() >= friends;
        assert!((0..friends).all(knows_more), "{friends} friends, {regulars} regulars");
    }
}

#[test]
fn two_who_found_nobody_else_find_a_regular_who_comes_later_and_never_met_them() {
    let mut net = Net::settled(12, 13);
    let all: Vec<_> = net.peers.iter().map(|peer| peer.contact).collect();
    (0..12).for_each(|peer| _ = net.kill(peer));
    for friend in 0..2 {
        net.start(friend, all[..2].to_vec());
        let overlay = net.peers[friend].overlay.take().unwrap();
        net.peers[friend].overlay = Some(overlay.with_address_book(all[2..].to_vec()));
    }
    net.run(120.0);
    net.start(11, Vec::new());
    net.run(90.0);
    assert_eq!(net.overlay(11).len(), 2);
}
