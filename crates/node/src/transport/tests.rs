//! Real QUIC over an imaginary network, in virtual time.

use std::collections::VecDeque;

use wire::{Blob, Hash, Rng};

use super::tuning::{HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, MAX_UNANSWERED};
use super::*;

const ONE_WAY: Duration = Duration::from_millis(30);
const SECOND: Duration = Duration::from_secs(1);

fn world() -> World {
    World { admission: Admission::Relaxed, ..World::new([9; 32], 1, 100) }
}

fn identity(peer: usize) -> Identity {
    Identity::from_secret([peer as u8; 32])
}

fn contact(peer: usize) -> Contact {
    Contact::new(identity(peer).id(), SocketAddr::from(([10, 0, 0, 1], 1000 + peer as u16)))
}

fn packet(lane: Lane, number: u8, len: usize) -> Packet {
    Packet { lane, head: vec![number].into(), body: Blob::Bytes(vec![number; len].into()) }
}

struct Network {
    now: Instant,
    peers: Vec<Transport>,
    /// When it arrives, from whom, where, and what.
    in_flight: VecDeque<(Instant, usize, SocketAddr, Vec<u8>)>,
    got: Vec<Vec<(Contact, Packet)>>,
    loss: f64,
    rng: Rng,
}

impl Network {
    fn of(count: usize) -> Self {
        let seeded = |peer| {
            Transport::of_release(&identity(peer), &world(), handshake::release(rules::id()), Some([peer as u8; 32]))
        };
        let peers = (0..count).map(|peer| seeded(peer).unwrap()).collect();
        let (got, rng) = (vec![Vec::new(); count], Rng::with_seed(1));
        Self { now: Instant::now(), peers, in_flight: VecDeque::new(), got, loss: 0.0, rng }
    }

    fn connected() -> Self {
        let mut network = Self::of(2);
        network.say(0, 1, 0);
        network.run(SECOND);
        assert_eq!(network.numbers(1), [0]);
        network
    }

    fn send(&mut self, from: usize, to: Contact, packet: &Packet) {
        self.peers[from].send(self.now, to, packet);
    }

    fn say(&mut self, from: usize, to: usize, number: u8) {
        self.send(from, contact(to), &packet(Lane::Prompt, number, 0));
    }

    fn probe(&mut self, from: usize, to: usize, number: u8) {
        self.send(from, contact(to), &packet(Lane::Probe, number, 20));
    }

    /// The first byte of each packet that a peer has got since this was last asked.
    fn numbers(&mut self, peer: usize) -> Vec<u8> {
        self.got[peer].drain(..).map(|(_, packet)| packet.head[0]).collect()
    }

    fn datagrams(&self) -> u64 {
        self.peers.iter().map(|peer| peer.counters.datagrams_sent).sum()
    }

    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            while let Some((_, from, to, datagram)) = self.in_flight.pop_front_if(|(at, ..)| *at <= self.now) {
                if let Some(peer) = self.peers.get_mut(usize::from(to.port() - 1000)) {
                    peer.receive(self.now, contact(from).addr, &datagram);
                }
            }
            for (index, peer) in self.peers.iter_mut().enumerate() {
                self.got[index].extend(peer.arrived());
                peer.flush(self.now, |to, datagram| {
                    assert!(datagram.len() <= MTU.into());
                    if self.rng.f64() >= self.loss {
                        self.in_flight.push_back((self.now + ONE_WAY, index, to, datagram.to_vec()));
                    }
                });
            }
            if self.now == end {
                return;
            }
            let wakes = self.peers.iter().filter_map(Transport::next_wake);
            self.now = wakes.chain(self.in_flight.front().map(|(at, ..)| *at)).fold(end, Instant::min).max(self.now);
        }
    }
}

#[test]
fn packets_of_every_lane_leave_one_round_trip_after_a_dial_and_name_their_sender() {
    let mut network = Network::of(2);
    let packets = [packet(Lane::Probe, 1, 10), packet(Lane::Prompt, 2, 10), packet(Lane::Bulk, 3, 10)];
    packets.iter().for_each(|packet| network.send(0, contact(1), packet));
    network.run(3 * ONE_WAY);
    assert_eq!(network.got[1], packets.map(|packet| (contact(0), packet)));
}

#[test]
fn packets_of_one_flush_share_a_datagram_and_a_reply_carries_the_acknowledgment() {
    let mut network = Network::connected();
    let before = network.datagrams();
    (1..=5).for_each(|number| network.say(0, 1, number));
    network.run(ONE_WAY + Duration::from_millis(5));
    network.say(1, 0, 6);
    network.run(SECOND);
    assert_eq!((network.numbers(1), network.numbers(0)), (vec![1, 2, 3, 4, 5], vec![6]));
    assert_eq!(network.datagrams() - before, 3, "the request, the reply, and the reply's acknowledgment");
}

#[test]
fn loss_costs_a_stream_neither_packets_nor_order_and_does_not_slow_a_packet_train() {
    let mut network = Network::connected();
    network.loss = 0.05;
    for number in 0..50 {
        network.send(0, contact(1), &packet(Lane::Bulk, number, 40_000));
        network.run(ONE_WAY);
    }
    network.loss = 0.0;
    network.run(5 * SECOND);
    assert_eq!(network.numbers(1), Vec::from_iter(0..50));

    network.send(0, contact(1), &packet(Lane::Bulk, 99, 25_000));
    network.run(ONE_WAY);
    assert_eq!(network.numbers(1), [99]);
}

#[test]
fn a_prompt_packet_passes_bulk() {
    let mut network = Network::connected();
    network.send(0, contact(1), &packet(Lane::Bulk, 1, 20_000));
    network.say(0, 1, 2);
    network.run(SECOND);
    assert_eq!(network.numbers(1), [2, 1]);
}

#[test]
fn simultaneous_diallers_lose_nothing_and_settle_on_one_connection() {
    let mut network = Network::of(2);
    for number in 0..40 {
        network.say(0, 1, number);
        network.say(1, 0, number);
        network.run(IDLE_TIMEOUT / 30);
    }
    for peer in 0..2 {
        assert_eq!(network.numbers(peer), Vec::from_iter(0..40));
        assert_eq!((network.peers[peer].counters().handshakes, network.peers[peer].counters().connections), (2, 1));
    }
}

#[test]
fn a_restarted_peer_resets_a_forgotten_connection_in_one_round_trip() {
    for (survivor, restarted) in [(0, 1), (1, 0)] {
        let mut network = Network::connected();
        network.peers[restarted] = Transport::new(&identity(restarted), &world(), rules::id()).unwrap();
        network.say(survivor, restarted, 1);
        network.run(2 * ONE_WAY);
        network.say(survivor, restarted, 2);
        network.run(3 * ONE_WAY);
        assert_eq!(network.numbers(restarted), [2]);
    }
}

#[test]
fn a_restarted_peer_that_dials_is_answered_on_the_new_connection() {
    for (survivor, restarted) in [(0, 1), (1, 0)] {
        let mut network = Network::connected();
        for number in 0..10 {
            network.peers[restarted] = Transport::new(&identity(restarted), &world(), rules::id()).unwrap();
            network.say(restarted, survivor, number);
            network.run(3 * ONE_WAY);
            network.say(survivor, restarted, number);
            network.run(ONE_WAY);
            assert_eq!((network.numbers(0), network.numbers(1)), (vec![number], vec![number]));
            assert!(network.peers[survivor].routes[&contact(restarted).id].connections.len() <= MAX_PER_PEER);
        }
    }
}

#[test]
fn a_packet_sent_just_as_a_connection_idles_out_arrives() {
    for early in (0..20).map(|step| step * SECOND / 10) {
        let mut network = Network::connected();
        network.run(IDLE_TIMEOUT - early);
        network.say(0, 1, 1);
        network.run(SECOND);
        assert_eq!(network.numbers(1), [1]);
    }
}

#[test]
fn a_stranger_to_the_world_gets_no_answer() {
    let mut network = Network::of(2);
    network.peers[0] = Transport::new(&identity(0), &World { secret: [8; 32], ..world() }, rules::id()).unwrap();
    network.say(0, 1, 1);
    network.run(5 * SECOND);
    assert_eq!((network.peers[1].counters().datagrams_sent, network.numbers(1)), (0, vec![]));
}

#[test]
fn neither_an_unknown_version_nor_a_stray_packet_gets_an_answer() {
    let mut network = Network::of(2);
    for start in [&[0xc0, 0x1a, 0x2a, 0x3a, 0x4a, 8][..], &[0x40]] {
        let datagram = [start, &[8; 1200]].concat();
        network.peers[1].receive(network.now, contact(0).addr, &datagram);
    }
    network.run(SECOND);
    assert_eq!(network.peers[1].counters().datagrams_sent, 0);
}

#[test]
fn a_stranger_that_gets_past_the_knock_fails_the_handshake_on_either_side() {
    for stranger in 0..2 {
        let mut network = Network::of(2);
        network.peers[stranger] =
            Transport::new(&identity(stranger), &World { secret: [8; 32], ..world() }, rules::id()).unwrap();
        // The answering side now checks knocks, though nothing else, by the dialler's secret.
        network.peers[1].credentials = network.peers[0].credentials.clone();
        network.say(0, 1, 1);
        network.run(5 * SECOND);
        assert!(network.peers[1].counters().datagrams_sent > 0);
        assert!(network.peers.iter().all(|peer| peer.counters().handshakes == 0));
    }
}

#[test]
fn another_peer_at_the_dialled_address_gets_nothing_and_is_not_dialled_for_each_packet() {
    let mut network = Network::of(2);
    for _ in 0..10 {
        network.send(0, Contact { id: identity(7).id(), ..contact(1) }, &packet(Lane::Prompt, 1, 0));
        network.run(ONE_WAY);
    }
    assert_eq!((network.peers[0].counters().dials, network.peers[1].counters().handshakes), (1, 0));
}

#[test]
fn a_stale_address_does_not_hold_up_a_fresh_one() {
    let mut network = Network::of(2);
    network.send(0, Contact { addr: contact(7).addr, ..contact(1) }, &packet(Lane::Prompt, 1, 0));
    network.say(0, 1, 2);
    network.run(3 * ONE_WAY);
    assert_eq!(network.numbers(1), [1, 2]);
}

#[test]
fn peers_of_different_releases_both_say_so() {
    let mut network = Network::of(2);
    network.peers[0] = Transport::of_release(&identity(0), &world(), "driftmoor/0/older".into(), None).unwrap();
    network.say(0, 1, 1);
    network.run(SECOND);
    assert!(network.peers.iter().all(|peer| peer.complained.is_some() && peer.counters().handshakes == 0));
}

#[test]
fn nothing_is_kept_for_a_peer_that_never_answers_or_stops() {
    let is_bare = |peer: &Transport| {
        peer.connections.is_empty()
            && peer.routes.is_empty()
            && peer.boxes.is_empty()
            && peer.timers.is_empty()
            && peer.endpoint.open_connections() == 0
    };
    let mut network = Network::of(1);
    network.say(0, 1, 1);
    network.run(HANDSHAKE_TIMEOUT);
    assert!(is_bare(&network.peers[0]));

    let mut network = Network::connected();
    network.loss = 1.0;
    (0..45).for_each(|_| network.send(0, contact(1), &packet(Lane::Bulk, 1, 100_000)));
    assert_eq!(network.peers[0].counters().dials, 2, "the connection overflowed, and was replaced");
    network.run(2 * IDLE_TIMEOUT);
    assert!(network.peers.iter().all(is_bare));
}

#[test]
fn garbage_and_damaged_datagrams_change_nothing() {
    let mut network = Network::connected();
    network.say(0, 1, 1);
    network.run(Duration::ZERO);
    let genuine = network.in_flight[0].3.clone();
    for _ in 0..10_000 {
        let mut datagram = genuine.clone();
        match network.rng.bool() {
            true => datagram[network.rng.usize(..genuine.len())] ^= network.rng.u8(1..),
            false => datagram = (0..network.rng.usize(..1500)).map(|_| network.rng.u8(..)).collect(),
        }
        network.peers[1].receive(network.now, contact(7).addr, &datagram);
    }
    network.run(SECOND);
    assert_eq!((network.numbers(1), network.peers[1].counters().connections), (vec![1], 1));
}

#[test]
fn probes_alone_keep_a_connection_open_and_few_are_acknowledged() {
    let mut network = Network::connected();
    let before = network.datagrams();
    for number in 0..100 {
        network.probe(0, 1, number);
        network.run(ONE_WAY);
        network.probe(1, 0, number);
        network.run(SECOND);
    }
    assert_eq!([network.numbers(0), network.numbers(1)], [(); 2].map(|()| Vec::from_iter(0..100)));
    assert_eq!(network.peers[0].counters().handshakes, 1);
    assert!(network.datagrams() - before < 220);
}

#[test]
fn postcards_open_once_in_any_order_and_never_when_damaged_or_turned_back() {
    let mut network = Network::connected();
    (0..5).for_each(|number| network.send(0, contact(1), &packet(Lane::Probe, number, 900)));
    network.run(Duration::ZERO);
    let postcards: Vec<_> = network.in_flight.drain(..).map(|(.., datagram)| datagram).collect();
    assert!(postcards.iter().all(|postcard| BoxNumber::on(postcard).is_some()));
    let own_box = network.peers[0].connections.values().find_map(|it| it.postcards.as_ref()).unwrap().ours;
    for postcard in postcards.iter().rev() {
        for at in 0..postcard.len() {
            let mut damaged = postcard.clone();
            damaged[at] ^= 1;
            network.peers[1].receive(network.now, contact(0).addr, &damaged);
            network.peers[1].receive(network.now, contact(0).addr, &postcard[..at]);
        }
        network.peers[0].read_postcard(network.now, contact(1).addr, own_box, postcard);
    }
    network.run(SECOND);
    assert_eq!((network.numbers(0), network.numbers(1)), (vec![], vec![]));

    for postcard in postcards.iter().rev().chain(&postcards) {
        network.peers[1].receive(network.now, contact(0).addr, postcard);
    }
    network.run(SECOND);
    assert_eq!(network.numbers(1), [4, 3, 2, 1, 0]);
}

#[test]
fn a_few_unanswered_probes_find_out_that_a_peer_has_restarted() {
    let mut network = Network::connected();
    network.peers[1] = Transport::new(&identity(1), &world(), rules::id()).unwrap();
    for number in 0..=MAX_UNANSWERED + 1 {
        network.probe(0, 1, number);
        network.run(3 * ONE_WAY);
    }
    assert_eq!(network.numbers(1), [MAX_UNANSWERED + 1]);
}

fn guarded(number: u16) -> (Contact, Transport) {
    let identity = Identity::from_secret(Hash::of(&number.to_le_bytes()).0);
    let transport =
        Transport::new(&identity, &World { admission: Admission::Guarded, ..world() }, rules::id()).unwrap();
    (Contact::new(identity.id(), ([10, 0, 0, 1], number).into()), transport)
}

/// Says how many round trips it takes to get a packet through, if three will do.
fn deliver(now: Instant, from: &mut (Contact, Transport), to: &mut (Contact, Transport)) -> Option<usize> {
    let ((here, sender), (there, receiver)) = (from, to);
    sender.send(now, *there, &packet(Lane::Prompt, 1, 0));
    (0..=3).find(|_| {
        sender.flush(now, |to, datagram| _ = (to == there.addr).then(|| receiver.receive(now, here.addr, datagram)));
        receiver.flush(now, |to, datagram| _ = (to == here.addr).then(|| sender.receive(now, there.addr, datagram)));
        receiver.arrived().count() > 0
    })
}

fn call(now: Instant, number: u16, ip: [u8; 4], victim: &mut (Contact, Transport)) -> Option<usize> {
    let mut caller = guarded(number);
    caller.0.addr.set_ip(ip.into());
    deliver(now, &mut caller, victim)
}

#[test]
fn a_flood_of_connections_from_one_address_costs_few_handshakes_and_holds_up_nobody_else() {
    let (mut victim, mut now) = (guarded(5000), Instant::now());
    let mut let_in = 0;
    for number in 1..=1000 {
        now += Duration::from_millis(5);
        let_in += usize::from(call(now, number, [203, 0, 113, 7], &mut victim).is_some());
        if number % 100 == 0 {
            assert_eq!(call(now, 2000 + number, [192, 0, 2, 1], &mut victim), Some(1));
        }
    }
    assert_eq!(let_in, MAX_PER_HOME);
}

#[test]
fn callers_from_many_addresses_neither_overfill_the_table_nor_oust_a_friend_nor_stop_a_dial() {
    let ([mut victim, mut friend, mut fellow], now) = ([5000, 5001, 5002].map(guarded), Instant::now());
    assert_eq!(deliver(now, &mut friend, &mut victim), Some(1));
    for number in 0..MAX_CONNECTIONS as u16 + 100 {
        let [a, b] = number.to_be_bytes();
        call(now, number, [198, 18, a, b], &mut victim);
    }
    assert_eq!(call(now, 5003, [192, 0, 2, 1], &mut victim), None, "the attack has filled all that it can");
    assert_eq!(deliver(now, &mut friend, &mut victim), Some(0));
    assert_eq!(deliver(now, &mut victim, &mut fellow), Some(1));

    // Nor can it be lured into dialling without end.
    for number in 0..MAX_CONNECTIONS as u16 {
        let nobody = Contact::new(PeerId(Hash::of(&number.to_be_bytes()).0), ([192, 0, 2, 2], 1 + number).into());
        victim.1.send(now, nobody, &packet(Lane::Prompt, 1, 0));
    }
    assert_eq!(victim.1.counters().connections, MAX_CONNECTIONS);

    let later = now + 2 * IDLE_TIMEOUT;
    victim.1.flush(later, |_, _| {});
    assert_eq!(call(later, 5003, [192, 0, 2, 1], &mut victim), Some(1));
}

#[test]
fn a_rush_of_callers_is_answered_a_few_at_a_time_and_nobody_has_to_call_again() {
    const CALLERS: usize = 3 * ANSWERS_AT_ONCE;
    let mut network = Network::of(1 + CALLERS);
    (1..=CALLERS).for_each(|caller| network.say(caller, 0, 1));
    network.run(Duration::ZERO);
    network.run(ONE_WAY);
    assert_eq!(network.peers[0].counters().connections, ANSWERS_AT_ONCE);
    network.run(2 * ONE_WAY);
    assert_eq!(network.numbers(0).len(), CALLERS);
}
