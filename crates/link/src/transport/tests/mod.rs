//! Real QUIC over an imaginary network, in virtual time.

mod floods;
mod forgeries;

use wire::Rng;

use super::sending::ANSWERS_AT_ONCE;
use super::session::HANDSHAKE_TIMEOUT;
use super::*;

/// So fast that nothing waits for it.
const PACE: Pace = Pace { kbit: u32::MAX, copying_kbit: u32::MAX };
const ONE_WAY: Duration = Duration::from_millis(30);
const SECOND: Duration = Duration::from_secs(1);
const RULES: RulesId = RulesId { version: 1, fingerprint: [0; 6] };

fn world() -> World {
    World { admission: Admission::Relaxed, ..World::new([9; 32], 1, 100) }
}

fn identity(peer: usize) -> Identity {
    Identity::from_secret([peer as u8; 32])
}

fn contact(peer: usize) -> Contact {
    Contact::new(identity(peer).id(), SocketAddr::from(([10, 0, 0, 1], 1000 + peer as u16)))
}

fn boot(identity: &Identity, world: &World, entropy: u64) -> Transport {
    Transport::new(identity, world, RULES, entropy, PACE)
}

fn packet(lane: Lane, number: u8, len: usize) -> Packet {
    let (head, body) = if lane == Lane::Probe { (1 + len, 0) } else { (1, len) };
    Packet { lane, head: vec![number; head].into(), body: Blob::Bytes(vec![number; body].into()) }
}

fn send(transport: &mut Transport, now: Time, to: Contact, packet: &Packet) {
    let class = if packet.lane == Lane::Bulk { Class::Repair } else { Class::Commit };
    transport.send(now, &to, Path::Direct(to.addr), class, packet.clone(), false);
}

fn flush(transport: &mut Transport, now: Time) -> Vec<(SocketAddr, Vec<u8>)> {
    transport.tick(now);
    transport.evict_hoarders();
    transport.flush(now);
    std::mem::take(&mut transport.outgoing)
}

struct Network {
    now: Time,
    peers: Vec<Transport>,
    /// When it arrives, from whom, where, and what.
    in_flight: VecDeque<(Time, usize, SocketAddr, Vec<u8>)>,
    got: Vec<Vec<(Contact, Packet)>>,
    loss: f64,
    rng: Rng,
}

impl Network {
    fn of(count: usize) -> Self {
        let peers = (0..count).map(|peer| boot(&identity(peer), &world(), 0)).collect();
        let (got, rng) = (vec![Vec::new(); count], Rng::with_seed(1));
        Self { now: Time(0), peers, in_flight: VecDeque::new(), got, loss: 0.0, rng }
    }

    fn connected() -> Self {
        let mut network = Self::of(2);
        network.say(0, 1, 0);
        network.run(SECOND);
        assert_eq!(network.numbers(1), [0]);
        network
    }

    fn send(&mut self, from: usize, to: Contact, packet: &Packet) {
        send(&mut self.peers[from], self.now, to, packet);
    }

    fn restart(&mut self, peer: usize) {
        self.peers[peer] = boot(&identity(peer), &world(), self.rng.u64(..));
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
        self.peers.iter().map(|peer| peer.usage.datagrams_sent).sum()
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
                for Arrival { from, packets, .. } in peer.arrivals.drain(..) {
                    self.got[index].extend(packets.into_iter().map(|packet| (from, packet)));
                }
                for (to, datagram) in flush(peer, self.now) {
                    assert!(datagram.len() <= MAX_DATAGRAM);
                    if self.rng.f64() >= self.loss {
                        self.in_flight.push_back((self.now + ONE_WAY, index, to, datagram));
                    }
                }
            }
            if self.now == end {
                return;
            }
            let wakes = self.peers.iter().map(Transport::next_wake);
            self.now = wakes.chain(self.in_flight.front().map(|(at, ..)| *at)).fold(end, Time::min).max(self.now);
        }
    }
}

#[test]
fn packets_of_every_lane_leave_one_round_trip_after_a_dial_and_name_their_sender() {
    let mut network = Network::of(2);
    let packets = [packet(Lane::Probe, 1, 10), packet(Lane::Prompt, 2, 10), packet(Lane::Bulk, 3, 10)];
    packets.iter().for_each(|packet| network.send(0, contact(1), packet));
    network.run(3 * ONE_WAY);
    network.got[1].sort_by_key(|(_, packet)| packet.lane);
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
fn an_unreliable_reply_carries_the_acknowledgment_too() {
    let mut network = Network::connected();
    let before = network.datagrams();
    network.say(0, 1, 1);
    network.run(ONE_WAY + Duration::from_millis(5));
    network.probe(1, 0, 2);
    network.run(5 * SECOND);
    assert_eq!((network.numbers(1), network.numbers(0)), (vec![1], vec![2]));
    assert_eq!(network.datagrams() - before, 2);
}

#[test]
fn loss_costs_a_stream_neither_packets_nor_order_and_does_not_slow_a_burst() {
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
fn simultaneous_diallers_lose_nothing_and_settle_on_one_session() {
    let mut network = Network::of(2);
    for number in 0..40 {
        network.say(0, 1, number);
        network.say(1, 0, number);
        network.run((IDLE + SWEEP) / 30);
    }
    for peer in 0..2 {
        assert_eq!(network.numbers(peer), Vec::from_iter(0..40));
        assert_eq!((network.peers[peer].usage.handshakes, network.peers[peer].sessions()), (2, 1));
    }
}

#[test]
fn a_restarted_peer_resets_a_forgotten_session_in_one_round_trip() {
    for (survivor, restarted) in [(0, 1), (1, 0)] {
        let mut network = Network::connected();
        network.restart(restarted);
        network.say(survivor, restarted, 1);
        network.run(2 * ONE_WAY);
        network.say(survivor, restarted, 2);
        network.run(3 * ONE_WAY);
        assert_eq!(network.numbers(restarted), [2]);
    }
}

#[test]
fn a_restarted_peer_that_dials_is_answered_on_the_new_session() {
    for (survivor, restarted) in [(0, 1), (1, 0)] {
        let mut network = Network::connected();
        for number in 0..10 {
            network.restart(restarted);
            network.say(restarted, survivor, number);
            network.run(3 * ONE_WAY);
            network.say(survivor, restarted, number);
            network.run(ONE_WAY);
            assert_eq!((network.numbers(0), network.numbers(1)), (vec![number], vec![number]));
            assert!(network.peers[survivor].peers[&contact(restarted).id].len() <= MAX_PER_PEER);
        }
    }
}

#[test]
fn a_packet_sent_just_as_a_session_idles_out_arrives() {
    for early in (0..20).map(|step| step * SECOND / 10) {
        let mut network = Network::connected();
        network.run(IDLE - early);
        network.say(0, 1, 1);
        network.run(SECOND);
        assert_eq!(network.numbers(1), [1]);
    }
}

#[test]
fn a_stranger_to_the_world_gets_no_answer() {
    let mut network = Network::of(2);
    network.peers[0] = boot(&identity(0), &World { secret: [8; 32], ..world() }, 0);
    network.say(0, 1, 1);
    network.run(5 * SECOND);
    assert_eq!((network.peers[1].usage.datagrams_sent, network.numbers(1)), (0, vec![]));
}

#[test]
fn neither_an_unknown_version_nor_a_stray_packet_gets_an_answer() {
    let mut network = Network::of(2);
    for start in [&[0xc0, 0x1a, 0x2a, 0x3a, 0x4a, 8][..], &[0x40]] {
        let bare = [start, &[8; 1200]].concat();
        let wrapped =
            datagram::Header { session: SessionId([8; 5]), sent: Stamp::default(), echo: None }.write(None, &bare);
        [bare, wrapped].iter().for_each(|datagram| network.peers[1].receive(network.now, contact(0).addr, datagram));
    }
    network.run(SECOND);
    assert_eq!(network.peers[1].usage.datagrams_sent, 0);
}

#[test]
fn a_stranger_that_gets_past_the_worlds_tag_fails_the_handshake_on_either_side() {
    for stranger in 0..2 {
        let mut network = Network::of(2);
        network.peers[stranger] = boot(&identity(stranger), &World { secret: [8; 32], ..world() }, 0);
        // The answering side now checks tags, though nothing else, by the dialler's secret.
        network.peers[1].credentials = network.peers[0].credentials.clone();
        network.say(0, 1, 1);
        network.run(5 * SECOND);
        assert!(network.peers[1].usage.datagrams_sent > 0);
        assert!(network.peers.iter().all(|peer| peer.usage.handshakes == 0));
    }
}

#[test]
fn another_peer_at_the_dialled_address_gets_nothing_and_is_not_dialled_for_each_packet() {
    let mut network = Network::of(2);
    for _ in 0..10 {
        network.send(0, Contact { id: identity(7).id(), ..contact(1) }, &packet(Lane::Prompt, 1, 0));
        network.run(ONE_WAY);
    }
    assert_eq!((network.peers[0].usage.dials, network.peers[1].usage.handshakes), (1, 0));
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
    network.peers[0] = Transport::new(&identity(0), &world(), RulesId { version: 999, ..RULES }, 0, PACE);
    network.say(0, 1, 1);
    network.run(SECOND);
    let has_complained = |peer: &Transport| peer.complaints.iter().any(|it| !it.level(network.now).is_zero());
    assert!(network.peers.iter().all(|peer| has_complained(peer) && peer.usage.handshakes == 0));
    // Only a dial shows who it is, and only a call what it runs.
    network.say(1, 0, 1);
    network.run(SECOND);
    for (peer, other) in [(0, 1), (1, 0)] {
        let known = Vec::from_iter(network.peers[peer].other_releases(network.now));
        assert_eq!(known, [(contact(other).id, Some(wire::WIRE_VERSION))]);
    }
    network.restart(0);
    network.say(0, 1, 2);
    network.run(SECOND);
    assert_eq!((network.numbers(1), network.peers[1].other_releases(network.now).count()), (vec![2], 0));
}

#[test]
fn nothing_is_kept_for_a_peer_that_never_answers_or_stops() {
    let is_bare = |peer: &Transport| {
        peer.sessions.is_empty()
            && peer.peers.is_empty()
            && peer.memory == 0
            && Class::ALL.into_iter().all(|class| peer.scheduler.backlog(class) == 0)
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
    network.run(2 * IDLE);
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
    assert_eq!((network.numbers(1), network.peers[1].sessions()), (vec![1], 1));
}

#[test]
fn probes_alone_keep_a_session_open_and_none_is_acknowledged() {
    let mut network = Network::connected();
    let before = network.datagrams();
    for number in 0..100 {
        network.probe(0, 1, number);
        network.run(ONE_WAY);
        network.probe(1, 0, number);
        network.run(SECOND);
    }
    assert_eq!([network.numbers(0), network.numbers(1)], [(); 2].map(|()| Vec::from_iter(0..100)));
    assert_eq!(network.peers[0].usage.handshakes, 1);
    assert_eq!(network.datagrams() - before, 200);
}

#[test]
fn items_open_once_in_any_order_and_never_when_damaged_or_turned_back() {
    let mut network = Network::connected();
    (0..5).for_each(|number| network.send(0, contact(1), &packet(Lane::Probe, number, 900)));
    network.run(Duration::ZERO);
    let genuine: Vec<_> = network.in_flight.drain(..).map(|(.., datagram)| datagram).collect();
    assert!(genuine.len() == 5 && genuine.iter().all(|it| Datagram::parse(it).unwrap().quic.is_empty()));
    for datagram in genuine.iter().rev() {
        for at in 0..datagram.len() {
            let mut damaged = datagram.clone();
            damaged[at] ^= 1;
            network.peers[1].receive(network.now, contact(0).addr, &damaged);
            network.peers[1].receive(network.now, contact(0).addr, &datagram[..at]);
        }
        network.peers[0].receive(network.now, contact(1).addr, datagram);
    }
    network.run(SECOND);
    assert_eq!((network.numbers(0), network.numbers(1)), (vec![], vec![]));

    for datagram in genuine.iter().rev().chain(&genuine) {
        network.peers[1].receive(network.now, contact(0).addr, datagram);
    }
    network.run(SECOND);
    assert_eq!(network.numbers(1), [4, 3, 2, 1, 0]);
}

#[test]
fn an_item_opens_once_however_many_have_followed_it() {
    let (mut network, mut sent) = (Network::connected(), Vec::new());
    for number in 0..=u8::MAX {
        network.probe(0, 1, number);
        sent.extend(flush(&mut network.peers[0], network.now));
        for (_, datagram) in &sent {
            network.peers[1].receive(network.now, contact(0).addr, datagram);
        }
    }
    network.run(SECOND);
    assert_eq!(network.numbers(1), Vec::from_iter(0..=u8::MAX));
}

#[test]
fn one_probe_finds_out_that_a_peer_has_restarted() {
    let mut network = Network::connected();
    network.restart(1);
    for number in 0..2 {
        network.probe(0, 1, number);
        network.run(3 * ONE_WAY);
    }
    assert_eq!(network.numbers(1), [1]);
}

#[test]
fn a_rush_of_callers_is_answered_a_few_at_a_time_and_nobody_has_to_call_again() {
    const CALLERS: usize = 3 * ANSWERS_AT_ONCE;
    let mut network = Network::of(1 + CALLERS);
    (1..=CALLERS).for_each(|caller| network.say(caller, 0, 1));
    network.run(Duration::ZERO);
    network.run(ONE_WAY);
    assert_eq!(network.peers[0].sessions(), ANSWERS_AT_ONCE);
    network.run(2 * ONE_WAY);
    assert_eq!(network.numbers(0).len(), CALLERS);
}

#[test]
fn a_timer_fires_even_if_its_session_is_used_before_every_tick() {
    let mut network = Network::connected();
    network.say(0, 1, 1);
    flush(&mut network.peers[0], network.now);
    network.now += SECOND;
    network.probe(0, 1, 2);
    let sent = flush(&mut network.peers[0], network.now);
    assert!(
        sent.iter().any(|(_, it)| !Datagram::parse(it).unwrap().quic.is_empty()),
        "the lost packet is not repeated"
    );
}
