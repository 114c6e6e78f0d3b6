//! Cheap keys, and many keys at one address, try to take over a guarded world. The lab's worlds are relaxed, so these
//! peers run on a network of their own, which loses nothing and takes a few milliseconds.

use std::net::SocketAddr;
use std::time::Duration;

use driftmoor_peer::{Boot, ClientId, Effect, Input, Origin, Peer};
use protocol::{Reply, Request};
use wire::{Admission, Contact, Identity, Planted, Time, World};

/// Secrets that begin with these numbers, and are otherwise zero, make keys that are admitted.
const DEAR: [u32; 12] = [41356, 145134, 174745, 318190, 343574, 359283, 366982, 400891, 412738, 497912, 531188, 688125];
const STEP: Duration = Duration::from_millis(5);

fn identity(number: u32) -> Identity {
    let mut secret = [0; 32];
    secret[..4].copy_from_slice(&number.to_le_bytes());
    Identity::from_secret(secret)
}

struct Net {
    world: World,
    now: Time,
    peers: Vec<(Contact, Peer)>,
    inputs: Vec<(usize, Input)>,
    /// To whom, and from where.
    datagrams: Vec<(usize, SocketAddr, Vec<u8>)>,
    replies: Vec<Reply>,
}

impl Net {
    /// The first founds the world, and the rest join at once.
    fn of(admission: Admission, peers: impl Iterator<Item = (u32, [u8; 4])>) -> Self {
        let world = World { admission, ..World::new([1; 32], 2, 9) }.founded_by(identity(DEAR[0]).id());
        let (now, peers_so_far, inputs, datagrams, replies) = Default::default();
        let mut net = Self { world, now, peers: peers_so_far, inputs, datagrams, replies };
        for (port, (number, ip)) in (7000..).zip(peers) {
            net.start(identity(number), SocketAddr::from((ip, port)));
        }
        net.run_for(Duration::from_secs(40));
        net
    }

    fn start(&mut self, identity: Identity, addr: SocketAddr) {
        let origin = self.peers.first_mut().and_then(|(_, founder)| founder.invite(Default::default()));
        let origin = origin.map_or(Origin::Found, Origin::Invited);
        let (contact, entropy) = (Contact::new(identity.id(), addr), self.peers.len() as u128);
        let (name, records, chunks, planted) = (String::new(), Vec::new(), Vec::new(), Planted::default());
        let boot = Boot {
            game: &rules::Driftmoor,
            date: Default::default(),
            identity,
            world: self.world,
            addr,
            name,
            origin,
            entropy,
            records,
            chunks,
            guard: Default::default(),
            planted,
        };
        self.peers.push((contact, Peer::boot(self.now, boot).unwrap()));
        self.run_for(4 * STEP);
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now += STEP;
            for (at, from, datagram) in std::mem::take(&mut self.datagrams) {
                self.peers[at].1.receive(self.now, from, &datagram);
            }
            for (at, input) in std::mem::take(&mut self.inputs) {
                self.peers[at].1.handle(self.now, input);
            }
            for at in 0..self.peers.len() {
                let mut effects = Vec::new();
                self.peers[at].1.flush(self.now, &mut effects);
                effects.into_iter().for_each(|effect| self.carry_out(at, effect));
            }
        }
    }

    fn carry_out(&mut self, at: usize, effect: Effect) {
        match effect {
            Effect::Transmit { to, datagram } => {
                let to = self.peers.iter().position(|(contact, _)| contact.addr == to);
                self.datagrams.extend(to.map(|to| (to, self.peers[at].0.addr, datagram)));
            }
            Effect::Write(batch) => self.inputs.push((at, Input::Written { seq: batch.seq })),
            Effect::Reply(_, reply) => self.replies.push(reply),
            _ => {}
        }
    }

    /// For each group that the founder is in, its voters by the order in which they started.
    fn groups(&mut self) -> Vec<Vec<usize>> {
        self.inputs.push((0, Input::Request(ClientId(0), Request::Status { tag: 0 })));
        self.run_for(STEP);
        let Some(Reply::Status { status, .. }) = self.replies.pop() else { panic!("the founder has no status") };
        let place = |id: &_| self.peers.iter().position(|(contact, _)| contact.id == *id).unwrap();
        assert!(!status.hosted.is_empty());
        status.hosted.iter().map(|hosted| hosted.voters.iter().map(place).collect()).collect()
    }
}

#[test]
fn one_address_gets_two_seats_in_a_group_however_many_keys_it_has() {
    let ip = |at: usize| if at < 4 { [192, 0, 2, at as u8] } else { [203, 0, 113, 7] };
    let peers = || DEAR.into_iter().enumerate().map(|(at, number)| (number, ip(at)));
    let seats = |voters: &Vec<usize>| {
        (voters.iter().filter(|at| **at < 4).count(), voters.iter().filter(|at| **at >= 4).count())
    };

    let groups = Net::of(Admission::Guarded, peers()).groups();
    assert!(groups.iter().all(|voters| seats(voters) == (4, 2)), "{groups:?}");
    assert!(Net::of(Admission::Relaxed, peers()).groups().iter().all(|voters| seats(voters).1 >= 5));
}

#[test]
fn a_key_that_cost_nothing_gets_no_seat() {
    let peers = || DEAR.into_iter().take(3).chain(1..=6).zip((0..).map(|at| [192, 0, 2, at]));
    let groups = Net::of(Admission::Guarded, peers()).groups();
    assert!(groups.iter().all(|voters| voters.len() == 3 && voters.iter().all(|at| *at < 3)), "{groups:?}");
    assert!(Net::of(Admission::Relaxed, peers()).groups().iter().all(|voters| voters.len() == 9));
}
