//! Targets that only decode.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use api::{Reply, Request};
use data_encoding::BASE32_DNSSEC;
use node::transport::{Transport, frame};
use wire::{Blob, Hash, Invite, Lane, Packet};

use crate::peers::{self, documented};
use crate::tape::{IDENTITIES, contact};

fn transport(peer: usize) -> Transport {
    Transport::new(&IDENTITIES[peer], &peers::world(), rules::id()).expect("the keys are sound")
}

/// What arrives at the socket: the input as it is, and laid over each datagram of a live connection, whose numbers no
/// fuzzer could guess. One pair of transports takes them all, since a handshake costs as much as a hundred inputs.
pub fn datagram(input: &[u8]) {
    thread_local!(static PAIR: RefCell<([Transport; 2], Instant)> = RefCell::new(([0, 1].map(transport), Instant::now())));
    PAIR.with_borrow_mut(|([listener, friend], now)| {
        *now += Duration::from_millis(100);
        let (now, [here, there]) = (*now, [0, 1].map(|peer| contact(peer).addr));
        listener.receive(now, contact(2).addr, input);
        let lane = if input.len().is_multiple_of(8) { Lane::Prompt } else { Lane::Probe };
        friend.send(now, contact(0), &Packet { lane, head: "hello".into(), body: Blob::default() });
        friend.flush(now, |_, real| {
            let damaged: Vec<_> = real.iter().zip(input).map(|(byte, flips)| byte ^ flips).collect();
            [&damaged, real].into_iter().for_each(|datagram| listener.receive(now, there, datagram));
        });
        for (from, packet) in listener.arrived().collect::<Vec<_>>() {
            assert_eq!((from.id, &packet.head[..]), (contact(1).id, &b"hello"[..]));
            listener.send(now, contact(1), &packet);
        }
        listener.flush(now, |to, datagram| {
            if to == there {
                friend.receive(now, here, datagram);
            }
        });
        friend.arrived().for_each(drop);
    });
}

/// Inputs that damage nothing, a handshake, and a first packet.
pub fn datagrams() -> Vec<Vec<u8>> {
    let (mut ends, mut datagrams, now) = ([0, 1].map(transport), vec![vec![0; 31], vec![0; 64]], Instant::now());
    ends[1].send(now, contact(0), &peers::packets()[0]);
    for from in [1, 0, 1, 0, 1] {
        let first = datagrams.len();
        ends[from].flush(now, |_, datagram| datagrams.push(datagram.to_vec()));
        datagrams[first..].iter().for_each(|datagram| ends[1 - from].receive(now, contact(from).addr, datagram));
    }
    datagrams
}

/// What comes out of a QUIC stream.
pub fn stream(mut input: &[u8]) {
    while let Ok(Some(packet)) = frame::decode(Lane::Prompt, &mut input) {
        let again = frame::encode(&packet).expect("what was received can be sent");
        assert_eq!(frame::decode(Lane::Prompt, &mut &again[..]), Ok(Some(packet)));
    }
}

pub fn streams() -> Vec<Vec<u8>> {
    peers::packets().chunks(3).take(50).map(|some| some.iter().flat_map(frame::encode).flatten().collect()).collect()
}

pub fn message(input: &[u8]) {
    if let Ok(plain) = peer::respell(input) {
        assert_eq!(peer::respell(&plain), Ok(plain));
    }
}

/// What a client sends, and what it is sent.
pub fn json(input: &[u8]) {
    let _ = serde_json::from_slice::<Request>(input);
    let _ = serde_json::from_slice::<Reply>(input);
}

pub fn jsons() -> Vec<Vec<u8>> {
    [documented("    > "), documented("    < ")].concat()
}

/// As pasted text, which may be an exported key too, and as what a good checksum would let through.
pub fn invite(input: &[u8]) {
    let checksummed = [input, &Hash::of(input).0[..4]].concat();
    let pasted = String::from_utf8_lossy(input);
    let _ = node::cli::key::parse(&pasted);
    for text in [&pasted[..], &format!("driftmoor-{}", BASE32_DNSSEC.encode(&checksummed))] {
        if let Ok(invite) = text.parse::<Invite>() {
            assert!(invite.world.contains(invite.cell));
            rules::Direction::ALL.into_iter().for_each(|side| _ = rules::neighbour(&invite.world, invite.cell, side));
        }
    }
}

pub fn invites() -> Vec<Vec<u8>> {
    let inside = [&wire::WIRE_VERSION.to_le_bytes()[..], &wire::encode(&peers::invite())].concat();
    vec![inside, peers::invite().to_string().into(), node::cli::key::spell(&IDENTITIES[0]).into()]
}

pub fn config(input: &[u8]) {
    let _ = node::Options::from_config(&String::from_utf8_lossy(input));
}

pub fn configs() -> Vec<Vec<u8>> {
    let addresses = "listen = '[::]:7470'\nadvertise = '203.0.113.9:1'\nhttp = \"127.0.0.1:0\"\n";
    let limits = "max-upload = '2.5mbit'\nmax-disk = '500MB' # a remark\n";
    [addresses, limits, "name = 'Ada'\nmarks = '/run'\nlog-format = 'json'"].map(Vec::from).into()
}
