//! More computers at one address than a group has seats for.

use std::net::SocketAddr;

use driftmoor_sim::{Folder, Loopback};
use rules::Action;
use wire::{Admission, Identity, World};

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
