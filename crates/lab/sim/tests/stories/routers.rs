//! Worlds in which most peers are behind a router that lets no stranger in.

use driftmoor_sim::Sim;
use stage::scenario::{Direction, DiskFate, Nat};
use stage::{CutId, PeerNo};
use wire::{CellId, Reach};

use crate::outsiders::turned_away;
use crate::telling::{Telling, busy_world, secs};

const HOMES: &str = "peers.nat = [[0.25, 'open'], [0.5, 'cone'], [0.25, 'symmetric']]";
const FEW_HOMES: &str = "peers.nat = [[0.4, 'open'], [0.6, 'cone']]\npeers.online = 8\nworld.cells_per_peer = 0.125";

/// Large enough for most peers to be strangers to each other.
fn town() -> Sim {
    let mut sim = Sim::story(&format!("{HOMES}\npeers.online = 120\nworld.cells_per_peer = 0.25"));
    sim.run_for(secs(10));
    sim
}

fn nat(sim: &Sim, peer: PeerNo) -> Nat {
    sim.population().traits(peer).nat
}

fn behind(sim: &Sim, wanted: Nat) -> PeerNo {
    sim.peers().find(|peer| nat(sim, *peer) == wanted && sim.is_running(*peer)).expect("there is one of each")
}

#[test]
fn every_peer_finds_out_what_it_is_behind_and_the_hidden_name_an_open_go_between() {
    let mut sim = town();
    sim.run_for(secs(60));
    for peer in sim.peers() {
        let status = sim.status(peer);
        let expected = match nat(&sim, peer) {
            Nat::Open => (Reach::Open, None),
            Nat::Cone => (Reach::Cone, Some(Nat::Open)),
            Nat::Symmetric | Nat::Blocked => (Reach::Symmetric, Some(Nat::Open)),
        };
        assert_eq!((status.reach, status.go_between.map(|id| nat(&sim, sim.number(id)))), expected, "{peer}");
    }
    sim.assert_promises_kept();
}

/// Swarm seed 921475. Everybody has forgotten whom they had called, and the routers have not.
#[test]
fn no_hidden_peer_takes_itself_for_open_when_all_restart_at_once() {
    let mut sim = Sim::story(&format!("{HOMES}\npeers.online = 60\nworld.cells_per_peer = 0.1"));
    sim.run_for(secs(15));
    let hidden = Vec::from_iter(sim.peers().filter(|peer| sim.status(*peer).reach.is_hidden()));
    assert!(hidden.len() >= 30);
    sim.run_for(secs(2));
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.peers().for_each(|peer| sim.restart(peer));
    sim.run_for(secs(45));
    assert_eq!(Vec::from_iter(hidden.into_iter().filter(|peer| sim.status(*peer).reach == Reach::Open)), []);
    sim.assert_promises_kept();
}

#[test]
fn a_stranger_can_call_a_hidden_peer_soon_after_its_go_between_has_died() {
    let mut sim = town();
    let inviter = behind(&sim, Nat::Symmetric);
    let go_between = sim.status(inviter).go_between.expect("it is hidden");
    sim.crash(sim.number(go_between), DiskFate::Kept);
    sim.run_for(secs(5));

    // Only the inviter itself can say where it has gone since.
    let invite = sim.invite(inviter);
    let elsewhere = CellId((invite.cell.0 + 1) % invite.world.cells);
    sim.travel(inviter, elsewhere);
    let newcomer = sim.join_with(invite);
    sim.gets_through(8, newcomer);
    assert_eq!(sim.cell_of(newcomer), Some(elsewhere));
    sim.assert_promises_kept();
}

#[test]
fn an_invite_works_after_its_maker_has_left_and_its_go_between_too() {
    let mut sim = town();
    let inviter = behind(&sim, Nat::Cone);
    let invite = sim.invite(inviter);
    sim.crash(sim.number(invite.contacts[0].via.expect("it is hidden").id), DiskFate::Kept);
    sim.leave(inviter);
    sim.run_for(secs(10));
    for _ in 0..4 {
        let newcomer = sim.join_with(invite.clone());
        sim.gets_through(8, newcomer);
    }
    sim.assert_promises_kept();
}

#[test]
fn a_laptop_that_sleeps_until_its_router_has_forgotten_it_wakes_and_plays_on() {
    for router in [Nat::Open, Nat::Cone, Nat::Symmetric] {
        let mut sim = busy_world(&format!("{HOMES}\npeers.online = 24"));
        let laptop = behind(&sim, router);
        let asleep = sim.partition(&[laptop], Direction::Both);
        sim.pause(laptop);
        sim.run_for(secs(90));
        sim.resume(laptop);
        // The Wi-Fi takes a while.
        sim.run_for(secs(3));
        sim.mend(asleep);
        sim.gets_through(10, laptop);
        sim.assert_promises_kept();
    }
}

#[test]
fn a_world_behind_routers_comes_back_from_a_power_cut() {
    let mut sim = busy_world(&format!("{HOMES}\npeers.online = 24"));
    sim.run_for(secs(10));
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::UnsyncedLost));
    sim.run_for(secs(40));
    sim.peers().for_each(|peer| sim.restart(peer));
    sim.peers().for_each(|player| sim.gets_through(15, player));
    sim.assert_promises_kept();
}

#[test]
fn a_crowd_is_coordinated_and_relayed_by_peers_that_anybody_can_call() {
    let mut sim = busy_world(&format!("{HOMES}\npeers.online = 90\npeers.uplink_mbit = [[1.0, 3]]"));
    let square = CellId(0);
    for player in sim.peers() {
        if sim.cell_of(player) != Some(square) {
            sim.travel(player, square);
        }
    }
    sim.run_for(secs(20));
    let feeders: Vec<_> = sim.peers().filter(|&peer| sim.status(peer).feeding > 0).collect();
    assert!(feeders.len() > 1 && feeders.contains(&sim.coordinator(square).unwrap()));
    assert_eq!(feeders.iter().find(|&&peer| nat(&sim, peer) != Nat::Open), None, "of {feeders:?}");
    sim.assert_promises_kept();
}

/// Swarm seed 1287.
#[test]
fn an_invite_that_was_made_while_the_open_peers_were_down_works_once_some_are_back() {
    let mut sim = Sim::story(&format!("{HOMES}\npeers.online = 24\nworld.cell_kb = 10"));
    sim.run_for(secs(20));
    let open: Vec<_> = sim.peers().filter(|peer| nat(&sim, *peer) == Nat::Open).collect();
    // The hidden peers turn to the last of them for a go-between, and it never comes back.
    let (last, others) = open.split_last().unwrap();
    others.iter().for_each(|peer| sim.crash(*peer, DiskFate::Kept));
    sim.run_for(secs(60));
    sim.crash(*last, DiskFate::Kept);
    sim.run_for(secs(5));
    let invite = sim.invite(behind(&sim, Nat::Cone));
    assert!(others.iter().any(|peer| invite.contacts.iter().any(|named| named.id == sim.id(*peer))), "{invite:?}");
    others.iter().for_each(|peer| sim.restart(*peer));
    let newcomer = sim.join_with(invite);
    sim.gets_through(30, newcomer);
    sim.assert_promises_kept();
}

/// Swarm seed 2020270668.
#[test]
fn an_invite_names_open_peers_that_stay_before_those_who_are_saying_goodbye() {
    for stayer in 0..4 {
        let keys = "peers.online = 16\npeers.nat = [[0.75, 'open'], [0.25, 'cone']]\nworld.cell_kb = 10";
        let mut sim = Sim::story(keys);
        sim.run_for(secs(20));
        let inviter = behind(&sim, Nat::Cone);
        let mut leavers = Vec::from_iter(sim.peers().filter(|peer| nat(&sim, *peer) == Nat::Open));
        let stayer = leavers.remove(stayer);
        leavers.into_iter().for_each(|peer| sim.obey(stage::Order::Terminate(peer)));
        sim.run_for(secs(1) / 2);
        assert!(sim.invite(inviter).contacts.iter().any(|named| named.id == sim.id(stayer)), "{stayer} is not named");
    }
}

#[test]
fn an_invite_names_open_peers_that_are_away_before_newcomers_who_may_be_hidden() {
    let mut sim = Sim::story(&format!("{HOMES}\npeers.online = 24\nworld.cell_kb = 10"));
    sim.run_for(secs(20));
    let (open, inviter) =
        (Vec::from_iter(sim.peers().filter(|peer| nat(&sim, *peer) == Nat::Open)), behind(&sim, Nat::Cone));
    let (last, others) = open.split_last().unwrap();
    others.iter().for_each(|peer| sim.crash(*peer, DiskFate::Kept));
    sim.run_for(secs(8));
    // These have yet to find out what they are behind, and none of the open ones stays.
    let invite = sim.invite(inviter);
    let crowd: Vec<_> = (0..12).map(|_| sim.join_with(invite.clone())).collect();
    sim.run_for(secs(3));
    let invite = sim.invite(inviter);
    for peer in crowd.into_iter().filter(|peer| nat(&sim, *peer) == Nat::Open).chain([*last]).collect::<Vec<_>>() {
        sim.crash(peer, DiskFate::Kept);
    }
    others.iter().for_each(|peer| sim.restart(*peer));
    let newcomer = sim.join_with(invite);
    sim.gets_through(30, newcomer);
    sim.assert_promises_kept();
}

/// Swarm seed 1200623. Its line is down while new open peers take the place of all that it knew. They try to call it in vain.
fn a_symmetric_peer_misses_the_change_of_all_open_peers() -> (Sim, PeerNo) {
    let mut sim = Sim::story(&format!("{HOMES}\npeers.online = 12\nworld.cells_per_peer = 0.1\nworld.cell_kb = 10"));
    sim.run_for(secs(10));
    let (old, hermit) =
        (Vec::from_iter(sim.peers().filter(|peer| nat(&sim, *peer) == Nat::Open)), behind(&sim, Nat::Symmetric));
    let cut = sim.partition(&[hermit], Direction::Both);
    let mut new = Vec::new();
    while new.len() < 2 {
        let newcomer = sim.join(old[0]);
        sim.gets_through(20, newcomer);
        new.extend((nat(&sim, newcomer) == Nat::Open).then_some(newcomer));
    }
    for peer in old {
        sim.run_for(secs(10));
        sim.crash(peer, DiskFate::Kept);
    }
    sim.mend(cut);
    sim.gets_through(30, new[0]);
    sim.run_for(secs(30));
    (sim, hermit)
}

#[test]
#[should_panic(expected = "known issue 235: it stays alone")]
fn a_symmetric_peer_that_knows_no_open_one_finds_the_world_without_the_dht() {
    let (mut sim, hermit) = a_symmetric_peer_misses_the_change_of_all_open_peers();
    assert!(sim.run_until(secs(120), |sim| sim.status(hermit).contacts > 0), "known issue 235: it stays alone");
}

#[test]
fn it_finds_it_by_the_dht_or_by_a_new_invite() {
    for has_dht in [true, false] {
        let (mut sim, hermit) = a_symmetric_peer_misses_the_change_of_all_open_peers();
        if has_dht {
            sim.open_rendezvous();
        } else {
            sim.rejoin(hermit, behind(&sim, Nat::Cone));
        }
        sim.gets_through(90, hermit);
        sim.assert_promises_kept();
    }
}

/// Swarm seed 2000684.
#[test]
fn a_newcomer_reaches_hidden_members_through_a_peer_that_was_turned_away() {
    let mut sim = Sim::story(FEW_HOMES);
    let open = Vec::from_iter(sim.peers().filter(|peer| nat(&sim, *peer) == Nat::Open));
    let mut outsider = turned_away(&mut sim);
    while nat(&sim, outsider) != Nat::Open {
        outsider = turned_away(&mut sim);
    }
    sim.run_for(secs(10));
    open.into_iter().for_each(|peer| sim.leave(peer));
    let invite = sim.invite(behind(&sim, Nat::Cone));
    let newcomer = sim.join_with(wire::Invite { contacts: vec![sim.contact(outsider)], ..invite });
    sim.gets_through(30, newcomer);
    assert!(!sim.is_in_play(outsider));
    sim.assert_promises_kept();
}

/// Swarm seed 2002200012. Nothing gets through to the last open member while a newcomer comes. Returns the two.
fn a_newcomer_finds_no_open_member() -> (Sim, PeerNo, PeerNo, CutId) {
    let mut sim = Sim::story(FEW_HOMES);
    let open = Vec::from_iter(sim.peers().filter(|peer| nat(&sim, *peer) == Nat::Open));
    open[1..].iter().for_each(|peer| sim.leave(*peer));
    let cut = sim.partition(&open[..1], Direction::In);
    let newcomer = sim.join(behind(&sim, Nat::Cone));
    sim.run_for(secs(30));
    (sim, newcomer, open[0], cut)
}

#[test]
#[should_panic(expected = "known issue 279: it stays outside")]
fn a_newcomer_gets_into_a_world_with_no_open_member_without_the_dht() {
    let (mut sim, newcomer, open, _) = a_newcomer_finds_no_open_member();
    sim.crash(open, DiskFate::Kept);
    assert!(sim.run_until(secs(120), |sim| sim.is_in_play(newcomer)), "known issue 279: it stays outside");
}

#[test]
fn it_gets_in_by_the_dht_or_once_an_open_member_can_be_called() {
    for has_dht in [true, false] {
        let (mut sim, newcomer, _, cut) = a_newcomer_finds_no_open_member();
        if has_dht {
            sim.open_rendezvous();
        } else {
            sim.mend(cut);
        }
        sim.gets_through(if has_dht { 90 } else { 15 }, newcomer);
        sim.assert_promises_kept();
    }
}

/// Swarm seed 910473. Nobody has told it since its restart what it is behind.
#[test]
fn a_restarted_symmetric_peer_that_has_long_been_alone_soon_reads_of_an_open_newcomer() {
    // Wherever in a minute its searches fall.
    for wait in [300, 320, 340] {
        let mut sim = Sim::story(&format!("{HOMES}\nworld.cells_per_peer = 0.1\nworld.cell_kb = 10"));
        let (hermit, invite) = (behind(&sim, Nat::Symmetric), sim.invite(behind(&sim, Nat::Cone)));
        sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
        sim.restart(hermit);
        sim.open_rendezvous();
        sim.run_for(secs(wait));
        let mut newcomer = sim.join_with(invite.clone());
        while nat(&sim, newcomer) != Nat::Open {
            sim.crash(newcomer, DiskFate::Kept);
            newcomer = sim.join_with(invite.clone());
        }
        sim.within(30, "the two have met", |sim| sim.status(hermit).contacts > 0);
    }
}

/// Bug 950. The calls to the absent keep its round open.
#[test]
fn a_friend_who_has_heard_of_a_successor_soon_takes_its_founder_for_gone() {
    let mut sim = Sim::story("peers.online = 9\npeers.nat = [[1.0, 'open']]\nworld.cells_per_peer = 0.2");
    sim.run_for(secs(30));
    let mut peers = sim.copy_to_loopback(&Vec::from_iter(sim.peers()));
    peers.refound(0, &peers.everybody()[1..]).unwrap();
    peers.start(&[1]);
    let mut seconds_up = 0;
    for _ in 0..60 {
        peers.run_for(secs(1));
        let status = peers.status(1);
        seconds_up += usize::from(!status.successors.is_empty() && status.hosted.iter().any(|it| it.voters_up > 1));
    }
    assert!(!peers.status(1).successors.is_empty() && seconds_up <= 6, "it was up for {seconds_up} s");
}

/// Swarm seed 2000910496. Calls to the absent, and to their go-betweens, must leave room for the one who answers.
#[test]
fn whichever_friend_is_the_only_one_online_hears_of_a_successor_at_the_first_call() {
    let keys = "peers.online = 24\npeers.nat = [[0.25, 'open'], [0.75, 'cone']]\nworld.cells_per_peer = 0.05";
    let mut sim = Sim::story(keys);
    sim.run_for(secs(60));
    for friend in 1..24 {
        let mut peers = sim.copy_to_loopback(&Vec::from_iter(sim.peers()));
        peers.move_house(0);
        peers.refound(0, &peers.everybody()[1..]).unwrap();
        peers.discover();
        peers.start(&[friend]);
        peers.follow(friend).unwrap();
    }
}

#[test]
#[should_panic(expected = "known issue K38")]
fn no_peer_takes_itself_for_open_behind_a_router_that_filters_by_address_only() {
    let mistaken = |by_address: bool| {
        let mut sim = Sim::story(&format!("{HOMES}\npeers.online = 30\nworld.cells_per_peer = 0.1"));
        sim.run_for(secs(20));
        let inviter = behind(&sim, Nat::Open);
        let mut newcomers = Vec::from_iter((0..8).map(|_| sim.join(inviter)));
        newcomers.retain(|&peer| nat(&sim, peer) == Nat::Cone);
        newcomers.iter().filter(|_| by_address).for_each(|&peer| sim.filter_by_address(peer));
        sim.run_for(secs(45));
        newcomers.into_iter().filter(|&peer| sim.status(peer).reach == Reach::Open).count()
    };
    assert_eq!(mistaken(false), 0, "the scene is not set");
    assert_eq!(mistaken(true), 0, "known issue K38: hidden peers take themselves for open");
}

/// They have yet to learn that they are hidden, so they come back as if for the first time.
#[test]
#[should_panic(expected = "known issue K38")]
fn nor_when_all_restart_in_their_first_seconds() {
    let mut sim = Sim::story(&format!("{HOMES}\npeers.online = 40\nworld.cells_per_peer = 0.1"));
    sim.run_for(secs(1) / 2);
    let hidden = Vec::from_iter(sim.peers().filter(|&peer| nat(&sim, peer) != Nat::Open));
    sim.peers().for_each(|peer| sim.crash(peer, DiskFate::Kept));
    sim.peers().for_each(|peer| sim.restart(peer));
    sim.run_for(secs(45));
    assert!(hidden.len() >= 20 && hidden.iter().all(|&peer| sim.is_in_play(peer)), "the scene is not set");
    let mistaken = hidden.into_iter().filter(|&peer| sim.status(peer).reach == Reach::Open).count();
    assert_eq!(mistaken, 0, "known issue K38: hidden peers take themselves for open");
}

#[test]
fn a_router_that_only_one_peer_has_seen_is_of_no_known_kind() {
    let pair =
        |seed| Sim::story(&format!("seed = {seed}\npeers.nat = [[0.5, 'open'], [0.5, 'symmetric']]\npeers.online = 2"));
    let is_mixed = |sim: &Sim| sim.peers().filter(|peer| nat(sim, *peer) == Nat::Open).count() == 1;
    let mut sim = (0..).map(pair).find(is_mixed).unwrap();
    sim.run_for(secs(30));
    let status = sim.status(behind(&sim, Nat::Symmetric));
    assert_eq!((status.is_hidden, status.reach), (true, Reach::Unknown));
}
