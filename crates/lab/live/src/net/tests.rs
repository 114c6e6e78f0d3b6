//! Real sockets against known answers. A loaded machine can only make a datagram later, so these check counts, order
//! and least times. `examples/links.rs` measures how much later.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Instant;

use stage::scenario::{Direction, Nat};
use stage::{Cut, CutId, Overrides, Scenario, Shape};

use super::*;

/// Long enough for anything that is coming at all.
const PATIENCE: Duration = Duration::from_secs(20);

/// Homes 20 ms apart, whose uplinks take 100 ms for 1,250 bytes and hold ten and a half times that.
const SLOW: &str = "uplink_mbit = [[1, 0.1]]\nqueue_ms = 1050";

struct Street {
    population: Population,
    /// One for each machine.
    networks: Vec<Network>,
}

struct House {
    no: PeerNo,
    socket: UdpSocket,
    public: SocketAddr,
}

impl Street {
    fn new(peers: &str, machines: u32) -> Self {
        let network = "regions = [{ name = 'a', radius_ms = 0 }]\nlast_mile_ms = [10, 10]\njitter_ms = 0\nloss = 0";
        let text = format!("[peers]\nonline = 100\n{peers}\n[network]\n{network}");
        let population = Population::new(&Scenario::parse(&text, Overrides::default()).unwrap());
        let plan = |port, hosts, machine| Plan {
            port,
            hosts: vec![Ipv4Addr::LOCALHOST; hosts],
            machine,
            shards: 3,
            addresses: Default::default(),
        };
        // A run on one machine finds a free block, whose last port is enough for a second machine.
        let mut first = Ports::claim(plan(crate::DEFAULT_PORT, 1, 0)).unwrap();
        first.plan = plan(first.plan.port, machines as usize, 0);
        let others: Vec<_> = (1..machines).map(|n| Ports::claim(Plan { machine: n, ..first.plan.clone() })).collect();
        let clock = Clock::starting_at(Instant::now());
        // The first holds the block, so it is dropped last. Otherwise the others would take the next test's datagrams.
        let ports = others.into_iter().map(Result::unwrap).chain([first]);
        Self { networks: ports.map(|ports| Network::start(ports, &population, clock)).collect(), population }
    }

    fn network(&self, peer: PeerNo) -> &Network {
        self.networks.iter().find(|network| network.plan().is_here(peer)).unwrap()
    }

    fn house(&self, no: u32) -> House {
        let (no, network) = (PeerNo(no), self.network(PeerNo(no)));
        network.connect(no, Conditions::sound(&self.population.traits(no)));
        let socket = UdpSocket::bind(network.plan().private(no)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        House { no, socket, public: network.plan().advertised(no).into() }
    }

    fn house_behind(&self, nat: Nat) -> House {
        self.house(self.population.first().find(|peer| self.population.traits(*peer).nat == nat).unwrap().0)
    }
}

impl House {
    /// Sends what weighs 1,250 bytes on a link.
    fn send(&self, label: u8, to: SocketAddr) {
        self.socket.send_to(&[label; 1250 - stage::UDP_OVERHEAD], to).unwrap();
    }

    fn next(&self) -> (u8, SocketAddr) {
        let mut bytes = [0; 1500];
        let (len, from) = self.socket.recv_from(&mut bytes).unwrap();
        assert_eq!(len, 1250 - stage::UDP_OVERHEAD);
        (bytes[0], from)
    }
}

#[test]
fn a_burst_comes_in_order_at_the_line_rate_after_the_delay_and_loses_what_overflows_the_queue() {
    for machines in [1, 2] {
        let street = Street::new(SLOW, machines);
        let (ada, bob) = (street.house(5), street.house(6));
        let began = Instant::now();
        (0..30).for_each(|label| ada.send(label, bob.public));
        // Each 100 ms that the burst took made room for one more.
        let most = 10 + began.elapsed().as_millis().div_ceil(100) as u64;
        for label in 0..10 {
            assert_eq!(bob.next(), (label, ada.public));
            assert!(began.elapsed() >= Duration::from_millis(100 * (u64::from(label) + 1) + 20));
        }
        ada.send(99, bob.public);
        let passed = 10 + (0..).take_while(|_| bob.next().0 != 99).count() as u64;
        assert!(passed <= most, "{passed} of the burst passed a queue that holds 10");
        assert_eq!(street.network(ada.no).take_sent(ada.no), Sent { packets: passed + 1, bytes: 1250 * (passed + 1) });
    }
}

#[test]
fn a_stall_holds_datagrams_both_ways_and_an_upload_queues_ahead_of_them() {
    let street = Street::new("uplink_mbit = [[1, 0.5]]\nqueue_ms = 60000", 1);
    let [ada, bob, cy] = [0, 1, 2].map(|no| street.house(no));
    let (network, sound) = (street.network(ada.no), Conditions::sound(&street.population.traits(ada.no)));
    let clock = network.exchange.clock;
    let until = clock.now() + Duration::from_millis(300);
    network.connect(ada.no, Conditions { stalled_until: Some(until), ..sound });
    for (from, to) in [(&ada, &bob), (&cy, &ada)] {
        (0..3).for_each(|label| from.send(label, to.public));
    }
    thread::scope(|scope| {
        for house in [&ada, &bob] {
            scope.spawn(|| {
                assert_eq!([(); 3].map(|()| (house.next().0, clock.now() >= until)), [0, 1, 2].map(|n| (n, true)))
            });
        }
    });
    let began = Instant::now();
    network.connect(cy.no, Conditions { upload: true, ..sound });
    cy.send(9, bob.public);
    // The upload's first window is ten segments of 24 ms each.
    assert!(bob.next().0 == 9 && began.elapsed() >= Duration::from_millis(240));
    assert!(network.take_household(cy.no).upload_bytes > 0);
}

#[test]
fn two_senders_share_one_downlink() {
    let street = Street::new("downlink_mbit = [[1, 0.2]]\nqueue_ms = 1000", 1);
    let [ada, bob, cy] = [0, 1, 2].map(|no| street.house(no));
    let began = Instant::now();
    (0..8).for_each(|label| [&ada, &bob][usize::from(label % 2)].send(label, cy.public));
    assert_eq!((0..8).map(|_| cy.next().0).sum::<u8>(), 28);
    assert!(began.elapsed() >= Duration::from_millis(8 * 50 + 20));
}

#[test]
fn a_one_way_partition_stops_one_way_until_it_is_mended() {
    let street = Street::new("", 2);
    let [ada, bob, cy] = [0, 1, 2].map(|no| street.house(no));
    let mut cuts = Cuts::default();
    cuts.add(Cut::new(CutId(1), Shape::Partition(Direction::Out), 1.0, &[ada.no, cy.no]));
    street.networks.iter().for_each(|network| network.set_cuts(&cuts));
    ada.send(1, bob.public);
    ada.send(2, cy.public);
    bob.send(3, ada.public);
    assert_eq!([cy.next().0, ada.next().0], [2, 3]);
    street.networks.iter().for_each(|network| network.set_cuts(&Cuts::default()));
    ada.send(4, bob.public);
    assert_eq!(bob.next().0, 4);
}

#[test]
fn a_peer_that_is_gone_is_silent() {
    let street = Street::new("", 1);
    let [ada, bob, cy] = [0, 1, 2].map(|no| street.house(no));
    // Only a connected socket is told of ICMP errors.
    ada.socket.connect(bob.public).unwrap();
    let gone = bob.public;
    drop(bob);
    ada.send(1, gone);
    ada.send(2, cy.public);
    assert_eq!(cy.next().0, 2);
    assert!(ada.socket.take_error().unwrap().is_none());
}

#[test]
fn a_nat_lets_in_only_answers_and_a_symmetric_one_shows_each_another_address() {
    let street = Street::new("nat = [[0.3, 'open'], [0.3, 'cone'], [0.4, 'symmetric']]", 1);
    let [open, cone, symmetric] = [Nat::Open, Nat::Cone, Nat::Symmetric].map(|nat| street.house_behind(nat));
    cone.send(1, open.public);
    assert_eq!(open.next(), (1, cone.public));
    symmetric.send(2, cone.public);
    symmetric.send(3, open.public);
    let (_, shown) = open.next();
    assert_ne!(shown, symmetric.public);
    // The punch that works between two cones fails here: the cone was not sent to from this address.
    cone.send(4, shown);
    cone.send(5, open.public);
    open.next();
    open.send(6, symmetric.public);
    open.send(7, shown);
    open.send(8, cone.public);
    assert_eq!([symmetric.next().0, cone.next().0], [7, 8]);
}
