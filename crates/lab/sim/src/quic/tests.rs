//! Holds the model to quinn: two peers' links do the same work over the same kind of line, once on each.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use link::{Class, Links, Output};
use wire::{Blob, Contact, Identity, Rng, Time, World};

use super::Model;

const ONE_WAY: Duration = Duration::from_millis(30);
/// In the first byte of the transport's header.
const HAS_QUIC: u8 = 4;
/// A dialler on quinn does not acknowledge the first answer until it is probed. That costs each session so many small
/// datagrams, which the model does not send.
const LEFT_OUT: usize = 3;

/// What one peer sends to another, in each of so many runs.
#[derive(Clone, Copy, Debug)]
struct Work {
    runs: u64,
    messages: u32,
    every: Duration,
    class: Class,
    len: usize,
    loss: f64,
}

#[derive(Default)]
struct Outcome {
    datagrams: usize,
    bytes: usize,
    /// Of each message that arrived, in milliseconds.
    delays: Vec<f64>,
}

impl Outcome {
    fn figures(mut self) -> [(&'static str, f64); 6] {
        self.delays.sort_by(f64::total_cmp);
        let count = self.delays.len();
        [
            ("datagrams", self.datagrams as f64),
            ("bytes", self.bytes as f64),
            ("messages", count as f64),
            ("median delay", self.delays[count / 2]),
            ("mean delay", self.delays.iter().sum::<f64>() / count as f64),
            ("mean of the worst tenth", self.delays[count - count / 10..].iter().sum::<f64>() / (count / 10) as f64),
        ]
    }
}

fn run(work: Work, is_modelled: bool, seed: u64, outcome: &mut Outcome) {
    let (mut rng, world) =
        (Rng::with_seed(seed), World { admission: wire::Admission::Relaxed, ..World::new([9; 32], 1, 100) });
    let identities = [1, 2].map(|n| Identity::from_secret([n; 32]));
    let contacts = [0, 1].map(|n| Contact::new(identities[n].id(), SocketAddr::from(([10, 0, 0, 1 + n as u8], 1))));
    let mut peers = identities.map(|identity| {
        let mut links = Links::new(&identity, &world, rules::id(), rng.fork(), Time(0));
        is_modelled.then(|| links.set_endpoint(Box::new(Model(identity.clone()))));
        links.set_max_kbit(Time(0), Some(5000));
        links
    });
    let (mut now, mut sent, mut on_the_way) = (Time(0), 0, BTreeMap::<_, (usize, Vec<u8>)>::new());
    let mut serial = 0;
    let due = |message: u32| Time(0) + work.every * message;
    while now < due(work.messages) + Duration::from_secs(3) {
        if sent < work.messages && due(sent) <= now {
            peers[0].send(now, &contacts[1], work.class, wire::encode(&now.0), Blob::Bytes(vec![0; work.len].into()));
            sent += 1;
        }
        if let Some(first) = on_the_way.first_entry().filter(|first| *first.key() <= (now, usize::MAX)) {
            let (from, datagram) = first.remove();
            peers[1 - from].receive(now, contacts[from].addr, &datagram);
        }
        for (from, links) in peers.iter_mut().enumerate() {
            links.tick(now);
            while let Some(output) = links.poll() {
                if let Output::Message { head, .. } = output {
                    outcome.delays.push((now - Time(wire::decode(&head).unwrap())).as_secs_f64() * 1e3);
                }
            }
            for (_, datagram) in links.flush(now) {
                serial += 1;
                // The rest are pings and bandwidth probes. To lose those would only make the pace differ from run to run.
                let is_quic = datagram[0] & HAS_QUIC != 0;
                outcome.datagrams += usize::from(is_quic);
                outcome.bytes += if is_quic { datagram.len() } else { 0 };
                // One slow handshake would delay hundreds of messages and drown the rest, so dials are measured apart.
                let is_spared = !is_quic || work.messages > 1 && now <= Time(0) + 3 * ONE_WAY;
                if is_spared || rng.f64() >= work.loss {
                    on_the_way.insert((now + ONE_WAY, serial), (from, datagram));
                }
            }
        }
        let arrives = on_the_way.keys().next().map_or(Time::NEVER, |&(at, _)| at);
        let sends = if sent < work.messages { due(sent) } else { Time::NEVER };
        now = peers.iter().map(Links::next_wake).fold(arrives.min(sends), Time::min).max(now);
    }
}

/// Each of the model's figures must be within this share of quinn's, and as many messages must arrive.
fn hold_to_quinn(work: Work, tolerance: f64) {
    let [real, model] = [false, true].map(|is_modelled| {
        let mut outcome = Outcome::default();
        (0..work.runs).for_each(|seed| run(work, is_modelled, seed, &mut outcome));
        if is_modelled {
            outcome.datagrams += LEFT_OUT * work.runs as usize;
            outcome.bytes += LEFT_OUT * work.runs as usize * 35;
        }
        outcome.figures()
    });
    for ((name, real), (_, model)) in real.into_iter().zip(model) {
        let tolerance = if name == "messages" { 0.02 } else { tolerance };
        assert!((model / real - 1.0).abs() <= tolerance, "{name}: {model:.1}, and {real:.1} with quinn, in {work:?}");
    }
}

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const DIAL: Work = Work { runs: 6000, messages: 1, every: ms(0), class: Class::Lookup, len: 100, loss: 0.0 };
const TRICKLE: Work = Work { runs: 100, messages: 200, every: ms(300), class: Class::Commit, len: 100, loss: 0.0 };
const STREAM: Work = Work { runs: 100, messages: 1000, every: ms(10), class: Class::Event, len: 200, loss: 0.0 };
const COPY: Work = Work { runs: 100, messages: 20, every: ms(1000), class: Class::View, len: 64_000, loss: 0.0 };

#[test]
fn on_a_clean_line_the_model_sends_what_quinn_does() {
    [DIAL, TRICKLE, STREAM, COPY].into_iter().for_each(|work| hold_to_quinn(Work { runs: 10, ..work }, 0.05));
}

#[test]
fn the_model_recovers_from_loss_as_quinn_does() {
    for loss in [0.03, 0.15] {
        [DIAL, TRICKLE, STREAM, COPY].into_iter().for_each(|work| hold_to_quinn(Work { loss, ..work }, 0.10));
    }
}
