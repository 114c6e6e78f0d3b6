//! Targets for what arrives at the socket, and for what an invited peer can put inside a session.

use std::cell::RefCell;
use std::time::Duration;

use link::{Care, Class, Links, Output, hostile};
use wire::{Blob, Bytes, Rng, Time};

use crate::peers;
use crate::tape::{IDENTITIES, contact};

const LISTENER: usize = 0;
const FRIEND: usize = 1;
/// A partner of both, to whom the listener can be asked to forward.
const THIRD: usize = 2;
const STRANGER: usize = 3;

/// Three partners with real sessions. One trio takes all inputs, since a handshake costs as much as a hundred.
struct Trio {
    links: [Links; 3],
    now: Time,
}

impl Trio {
    fn new() -> Self {
        let now = Time::default();
        let links = std::array::from_fn(|me| {
            let mut links = Links::new(&IDENTITIES[me], &peers::world(), rules::base(), Rng::with_seed(me as u64), now);
            (0..3).for_each(|peer| links.hold(now, contact(peer)));
            links
        });
        Self { links, now }
    }

    /// Lets a moment pass. Each datagram for the listener is shown to `meddle` first. Returns the listener's messages.
    fn step(&mut self, mut meddle: impl FnMut(&[u8]) -> Option<Vec<u8>>) -> Vec<Output> {
        self.now += Duration::from_millis(20);
        let (now, mut messages) = (self.now, Vec::new());
        for from in [FRIEND, THIRD, LISTENER] {
            self.links[from].tick(now);
            let outputs = std::iter::from_fn(|| self.links[from].poll());
            messages = outputs.filter(|output| matches!(output, Output::Message { .. })).collect();
            for (to, real) in Vec::from_iter(self.links[from].flush(now)) {
                let Some(to) = (0..3).find(|&peer| contact(peer).addr == to) else { continue };
                for datagram in (to == LISTENER).then(|| meddle(&real)).flatten().into_iter().chain([real]) {
                    self.links[to].receive(now, contact(from).addr, &datagram);
                }
            }
        }
        messages
    }

    fn say_hello(&mut self, care: Care) {
        let to = contact(LISTENER);
        self.links[FRIEND].send_with(self.now, &to, Class::Commit, care, "hello".into(), Blob::default());
    }
}

/// The input as it is, and laid over each datagram of live sessions, whose numbers no fuzzer could guess.
pub fn datagram(input: &[u8]) {
    thread_local!(static TRIO: RefCell<Trio> = RefCell::new(Trio::new()));
    TRIO.with_borrow_mut(|trio| {
        trio.links[LISTENER].receive(trio.now, contact(STRANGER).addr, input);
        trio.say_hello([Care::Once, Care::Reliable, Care::Twice][input.len() % 3]);
        for message in trio.step(|real| Some(real.iter().zip(input).map(|(byte, flips)| byte ^ flips).collect())) {
            let Output::Message { from, head, .. } = message else { continue };
            assert_eq!((from.id, &head[..]), (contact(FRIEND).id, &b"hello"[..]));
        }
    });
}

/// Inputs that damage nothing, handshakes, and first packets.
pub fn datagrams() -> Vec<Vec<u8>> {
    let (mut trio, mut datagrams) = (Trio::new(), vec![vec![0; 31], vec![0; 63], vec![0; 128]]);
    trio.say_hello(Care::Twice);
    for _ in 0..4 {
        trio.step(|real| {
            datagrams.push(real.to_vec());
            None
        });
    }
    datagrams
}

/// What a datagram's items decrypt to. No message may come of it in another's name.
pub fn items(input: &[u8]) {
    thread_local!(static TRIO: RefCell<Trio> = RefCell::new(Trio::new()));
    TRIO.with_borrow_mut(|trio| {
        if let Some(forged) = trio.links[FRIEND].forge(trio.now, contact(LISTENER).id, input) {
            trio.links[LISTENER].receive(trio.now, contact(FRIEND).addr, &forged);
        }
        let is_friends =
            |message: &Output| matches!(message, Output::Message { from, .. } if from.id == contact(FRIEND).id);
        assert!(trio.step(|_| None).iter().all(is_friends));
    });
}

/// Each kind of item, spelled by its number.
pub fn item_seeds() -> Vec<Vec<u8>> {
    let (head, third, stranger) = (Bytes::from("\0hello"), contact(THIRD), contact(STRANGER));
    let mut seeds = vec![wire::encode(&(0_u8, &head)), wire::encode(&(1_u8, Class::Commit, 0_u32, &head))];
    seeds.extend([wire::encode(&4_u8), wire::encode(&(8_u8, &head)), wire::encode(&(9_u8, true))]);
    seeds.extend([6_u8, 7].map(|kind| wire::encode(&(kind, 1_u64, [0_u8; 8]))));
    for datagram in datagrams().into_iter().map(Bytes::from) {
        for (to, probe) in [(third.id, None), (stranger.id, Some(Some(stranger.addr)))] {
            seeds.push(wire::encode(&(2_u8, to, Class::Commit, probe, &datagram)));
        }
        seeds.push(wire::encode(&(3_u8, third.id, third.addr, &datagram)));
    }
    seeds.into_iter().map(Vec::from).collect()
}

/// What comes out of a QUIC stream. It means the same however it is cut up, and can be sent on.
pub fn stream(input: &[u8]) {
    let packets = hostile::read_stream([input]);
    assert_eq!(hostile::read_stream(input.chunks(7)), packets);
    assert_eq!(hostile::read_stream([&hostile::write_stream(&packets)[..]]), packets);
}

pub fn streams() -> Vec<Vec<u8>> {
    peers::packets().chunks(3).take(50).map(hostile::write_stream).collect()
}
