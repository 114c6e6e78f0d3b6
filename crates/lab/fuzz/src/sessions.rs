//! Targets for what arrives at the socket, and for what an invited peer can put inside a session or an exchange.

use std::cell::RefCell;
use std::time::Duration;

use link::{Care, Class, Links, Output, Vitals, hostile};
use wire::{Blob, Bytes, RendezvousPeer, Rng, Time};

use crate::peers;
use crate::tape::{self, IDENTITIES, contact};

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

/// The contents of each datagram of one exchange, which the listener answers. No message may come of it in another's name.
pub fn exchange(input: &[u8]) {
    thread_local!(static TRIO: RefCell<Trio> = RefCell::new(Trio::new()));
    TRIO.with_borrow_mut(|trio| {
        // One address may open ten a second.
        trio.now += Duration::from_millis(100);
        for (n, contents) in tape::parts(input).enumerate() {
            let Some(forged) = trio.links[FRIEND].forge_briefly(trio.now, &contact(LISTENER), n == 0, contents) else {
                return;
            };
            let listener = &mut trio.links[LISTENER];
            listener.receive(trio.now, contact(FRIEND).addr, &forged);
            while let Some(output) = listener.poll() {
                match output {
                    Output::Question { from, asked, head } => {
                        assert_eq!(from.id, contact(FRIEND).id);
                        listener.answer(trio.now, (&from, asked), Class::Event, head.repeat(3).into());
                    }
                    Output::Message { from, .. } => assert_eq!(from.id, contact(FRIEND).id),
                    _ => {}
                }
            }
            trio.step(|_| None);
        }
    });
}

/// Questions, spares, an introduction, and a message in pieces that come in order, out of order and twice.
pub fn exchanges() -> Vec<Vec<u8>> {
    let (head, long) = (Bytes::from("hello"), Bytes::from(vec![7; 300]));
    let introduction = (Some(contact(STRANGER).addr), Some(RendezvousPeer::from(contact(THIRD))), Vitals::default());
    let contents = |is_fresh: bool, taken: u8, first: u8, pieces: &[(&Bytes, bool)], spares: &[&Bytes]| {
        let (echo, introduction) = (is_fresh.then_some([0_u8; 8]), (!is_fresh).then_some(introduction));
        wire::encode(&(echo, taken, true, introduction, first, pieces, spares))
    };
    let (question, spare) = (contents(false, 0, 0, &[(&head, true)], &[]), contents(false, 0, 0, &[], &[&head]));
    let long_question = contents(false, 0, 0, &[(&long, true)], &[]);
    let (start, end) = (contents(true, 1, 1, &[(&long, false)], &[]), contents(true, 1, 2, &[(&head, true)], &[&head]));
    let talks: [&[&Bytes]; 5] = [
        &[&spare],
        &[&question, &question],
        &[&question, &start, &end],
        &[&question, &end, &start, &start],
        &[&long_question, &long_question, &start, &end],
    ];
    talks.iter().map(|talk| Vec::from_iter(talk.iter().map(|it| &it[..])).join(tape::NEXT)).collect()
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

#[test]
fn each_seed_of_an_exchange_opens_one_and_is_heard() {
    for seed in exchanges() {
        let mut trio = Trio::new();
        let mut parts = tape::parts(&seed);
        let opening = trio.links[FRIEND].forge_briefly(trio.now, &contact(LISTENER), true, parts.next().unwrap());
        trio.links[LISTENER].receive(trio.now, contact(FRIEND).addr, &opening.unwrap());
        assert!(std::iter::from_fn(|| trio.links[LISTENER].poll()).any(|it| matches!(it, Output::Question { .. })));
        assert!(parts.all(|it| trio.links[FRIEND].forge_briefly(trio.now, &contact(LISTENER), false, it).is_some()));
    }
}
