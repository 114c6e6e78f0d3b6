//! More computers at one address than a group has seats for.

use std::net::SocketAddr;

use api::{Reply, Request};
use driftmoor_sim::{Folder, Loopback};
use peer::succession::Collect;
use rules::Action;
use wire::{Admission, Contact, Data, Identity, World};

use crate::telling::secs;

const ADA: usize = 0;
const CY: usize = 1;
const HOME: [u8; 4] = [198, 51, 100, 1];
const AWAY: [u8; 4] = [203, 0, 113, 1];

fn identity(number: usize) -> Identity {
    let mut rng = wire::Rng::with_seed(number as u64);
    Admission::Guarded.find_identity(|| std::array::from_fn(|_| rng.u8(..)))
}

fn folder(identity: Identity, world: World, addr: SocketAddr) -> Folder {
    let (invite, records, chunks, guard) = Default::default();
    Folder { game: &rules::Driftmoor, identity, world, addr, invite, records, chunks, guard }
}

fn join(peers: &mut Loopback, ip: [u8; 4], is_always_on: bool) -> usize {
    let number = peers.everybody().len();
    peers.add(folder(identity(number), peers.folder(ADA).world, (ip, 7470 + number as u16).into()));
    is_always_on.then(|| peers.set_always_on(number));
    peers.rejoin(number, ADA).unwrap();
    peers.run_for(secs(20));
    number
}

#[track_caller]
fn plays(peers: &mut Loopback, player: usize) {
    peers.save(player, Action::Say { text: "hello".into() }).unwrap();
}

/// Ada, so many housemates, and Cy, who lives elsewhere.
fn world(housemates: usize) -> Loopback {
    let founder = identity(ADA);
    let world = World { admission: Admission::Guarded, ..World::new([1; 32], 1, 1) }.founded_by(founder.id());
    let mut peers = Loopback::new(secs(1_800_000_000), [folder(founder, world, (HOME, 7470).into())]);
    peers.found(ADA);
    plays(&mut peers, ADA);
    join(&mut peers, AWAY, false);
    (0..housemates).for_each(|_| _ = join(&mut peers, HOME, false));
    peers
}

#[test]
fn an_always_on_peer_gets_one_of_its_homes_two_seats_and_keeps_the_world_open() {
    for housemates in [1, 2] {
        let mut peers = world(housemates);
        let players = peers.everybody();
        let spare = join(&mut peers, HOME, true);
        let voters = peers.status(CY).hosted.remove(0).voters;
        assert!(voters.len() == 3 && voters.contains(&peers.id(spare)), "beside {housemates}, {voters:?} vote");
        players.iter().rev().for_each(|&player| peers.leave(&[player]));
        peers.start(&[CY]);
        plays(&mut peers, CY);
    }
}

#[test]
fn housemates_who_quit_leave_the_world_to_the_one_who_had_no_seat() {
    for at_once in [1, 3] {
        let mut peers = world(1);
        let others = peers.everybody();
        let third = join(&mut peers, HOME, false);
        assert!(peers.status(third).hosted.is_empty());
        others.rchunks(at_once).for_each(|leavers| peers.leave(leavers));
        plays(&mut peers, third);
    }
}

/// Whether `refound` would collect from `friend`, in the ten seconds for which it looks round.
fn would_ask(peers: &mut Loopback, founder: usize, friend: usize) -> bool {
    (0..10).any(|_| {
        peers.run_for(secs(1));
        let request = |tag| Request::Collect { tag, what: Data(wire::encode(&Collect::Friends)) };
        let list = |reply| if let Reply::Read { data, .. } = reply { wire::decode(&data.0).ok() } else { None };
        let asked: Vec<Contact> = peers.ask(founder, request, list).unwrap();
        asked.iter().any(|it| it.id == peers.id(friend))
    })
}

#[test]
fn a_successors_founder_asks_every_computer_of_a_home() {
    for housemates in [2, 11] {
        let mut peers = world(housemates);
        for friend in peers.everybody().into_iter().filter(|&it| it != CY) {
            assert!(would_ask(&mut peers, CY, friend), "p{friend} is left out, of {housemates} housemates");
        }
    }
}

#[test]
fn a_founder_who_has_just_started_finds_a_third_computer_that_was_away_when_he_left() {
    let mut peers = world(1);
    let third = join(&mut peers, HOME, false);
    peers.leave(&[third]);
    peers.leave(&[CY]);
    peers.start(&[third]);
    peers.run_for(secs(600));
    peers.start(&[CY]);
    for friend in peers.everybody().into_iter().filter(|&it| it != CY) {
        assert!(would_ask(&mut peers, CY, friend), "p{friend} is left out");
    }
}
