use std::collections::BTreeMap;

use stage::Place;
use wire::{Blob, Bytes, Lane, Rng};

use super::*;

const ONE_WAY_US: u64 = 20_000;

/// A line of 20 ms that loses, repeats and delays a share of what it carries.
struct Line {
    flying: BTreeMap<(Time, usize), (Endpoint, Datagram)>,
    sizes: Vec<u16>,
    mischief: f64,
    rng: Rng,
}

impl Wire for Line {
    fn path_to(&self, _: PeerNo) -> Path {
        let place = Place { x_ms: 0.0, y_ms: 0.0, last_mile_ms: 10.0 };
        Path::between(&place, &place)
    }

    fn transmit(&mut self, now: Time, to: Endpoint, _: &mut Path, datagram: Datagram) {
        self.sizes.push(datagram.bytes);
        let mut copies = vec![now.0 + ONE_WAY_US];
        if self.rng.f64() < self.mischief {
            copies = (0..self.rng.u8(..3)).map(|_| now.0 + ONE_WAY_US + self.rng.u64(..30_000)).collect();
        }
        self.flying.extend(copies.into_iter().map(|at| ((Time(at), self.sizes.len()), (to, datagram.clone()))));
    }
}

struct Pair {
    now: Time,
    ends: [Transport; 2],
    line: Line,
    got: [Vec<(Time, Packet)>; 2],
}

impl Pair {
    fn new(mischief: f64, seed: u64) -> Self {
        let line = Line { flying: BTreeMap::new(), sizes: Vec::new(), mischief, rng: Rng::with_seed(seed) };
        Self { now: Time(0), ends: [Transport::new(0), Transport::new(0)], line, got: Default::default() }
    }

    /// Open and at rest, with nothing counted.
    fn connected() -> Self {
        let mut pair = Self::new(0.0, 0);
        pair.send(0, [packet(Lane::Prompt, 1)]);
        pair.run_ms(1000);
        (pair.line.sizes, pair.got) = Default::default();
        pair
    }

    fn send(&mut self, from: usize, packets: impl IntoIterator<Item = Packet>) {
        for packet in packets {
            self.ends[from].send(self.now, Endpoint::main(PeerNo(1 - from as u32)), packet, &mut self.line);
        }
        self.ends[from].flush(self.now, &mut self.line);
    }

    fn run_ms(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while self.now < end {
            let landing = self.line.flying.first_key_value().map_or(end, |((at, _), _)| *at);
            self.now = landing.min(end).min(self.ends[0].next_wake()).min(self.ends[1].next_wake());
            if let Some(entry) = self.line.flying.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let (to, datagram) = entry.remove();
                let (from, to) = (Endpoint::main(PeerNo(1 - to.peer.0)), to.peer.index());
                let deliver = &mut |packet| self.got[to].push((self.now, packet));
                self.ends[to].receive(self.now, from, &datagram, &mut self.line, deliver);
            }
            self.ends.iter_mut().for_each(|end| end.flush(self.now, &mut self.line));
        }
    }

    fn sizes_got(&self, end: usize, lane: Lane) -> Vec<usize> {
        self.got[end].iter().filter(|(_, packet)| packet.lane == lane).map(|(_, packet)| packet.size()).collect()
    }
}

fn packet(lane: Lane, size: usize) -> Packet {
    Packet { lane, head: Bytes::from(vec![0; size]), body: Blob::default() }
}

#[test]
fn a_first_word_costs_a_round_trip_and_under_four_kilobytes() {
    let mut pair = Pair::new(0.0, 0);
    pair.send(0, [packet(Lane::Prompt, 40)]);
    pair.run_ms(1000);
    assert_eq!(pair.got[1][0].0, Time(3 * ONE_WAY_US));
    assert!((3780..3900).contains(&pair.line.sizes.iter().sum::<u16>()));
}

#[test]
fn a_lone_message_of_40_bytes_costs_about_153_with_its_acknowledgment() {
    let mut pair = Pair::connected();
    pair.send(0, [packet(Lane::Prompt, 40)]);
    pair.run_ms(1000);
    assert_eq!(pair.line.sizes.len(), 2);
    assert!(pair.line.sizes.iter().sum::<u16>().abs_diff(153) < 5);
}

#[test]
fn one_flush_is_one_datagram_and_its_acknowledgment_rides_on_the_answer() {
    let mut pair = Pair::connected();
    pair.send(0, [packet(Lane::Prompt, 40), packet(Lane::Probe, 10), packet(Lane::Bulk, 500)]);
    pair.run_ms(25);
    pair.send(1, [packet(Lane::Prompt, 40)]);
    pair.run_ms(1000);
    assert_eq!((pair.line.sizes.len(), pair.got[1].len()), (3, 3));
}

#[test]
fn a_lost_last_message_comes_after_a_timeout_and_a_round_trip_and_a_lost_probe_never() {
    let mut pair = Pair::connected();
    pair.send(0, [packet(Lane::Prompt, 40), packet(Lane::Probe, 10)]);
    pair.line.flying.clear();
    pair.run_ms(1000);
    let [(came, _)] = pair.got[1][..] else { panic!("{:?}", pair.got) };
    assert!((1_125_000..1_240_000).contains(&came.0));
}

#[test]
fn on_a_bad_line_dialled_from_both_ends_streams_come_whole_and_in_order_and_probes_at_most_once() {
    for seed in 0..50 {
        let mut pair = Pair::new(0.3, seed);
        let sizes: Vec<_> = (1..200).map(|n| n * 37 % 5000).collect();
        for (n, size) in sizes.iter().enumerate() {
            for end in 0..2 {
                pair.send(end, [packet(Lane::Prompt, *size), packet(Lane::Bulk, *size), packet(Lane::Probe, n)]);
            }
            pair.run_ms(5);
        }
        pair.run_ms(14_000);
        for end in 0..2 {
            assert_eq!([Lane::Prompt, Lane::Bulk].map(|lane| pair.sizes_got(end, lane)), [&sizes[..]; 2]);
            let probes = pair.sizes_got(end, Lane::Probe);
            assert_eq!(probes.iter().collect::<wire::Set<_>>().len(), probes.len());
        }
    }
}

#[test]
fn a_restarted_peer_resets_the_old_connection_which_loses_what_it_held() {
    let mut pair = Pair::connected();
    pair.ends[1] = Transport::new(1);
    for size in [1, 2] {
        pair.send(0, [packet(Lane::Prompt, size)]);
        pair.run_ms(100);
    }
    assert_eq!(pair.sizes_got(1, Lane::Prompt), [2]);
}

#[test]
fn a_silent_connection_ends_without_a_word_and_the_next_packet_dials_again() {
    let mut pair = Pair::connected();
    pair.run_ms(23_000);
    assert!(pair.line.sizes.is_empty());
    pair.send(0, [packet(Lane::Prompt, 40)]);
    pair.run_ms(100);
    assert_eq!(pair.got[1][0].0, Time(24_000_000 + 3 * ONE_WAY_US));
}

#[test]
fn probes_alone_keep_a_connection_open_and_few_are_acknowledged() {
    let mut pair = Pair::connected();
    for _ in 0..100 {
        pair.send(0, [packet(Lane::Probe, 20)]);
        pair.run_ms(20);
        pair.send(1, [packet(Lane::Probe, 20)]);
        pair.run_ms(1000);
    }
    assert_eq!(pair.got.each_ref().map(Vec::len), [100; 2]);
    assert!(pair.line.sizes.len() < 220 && pair.line.sizes.iter().all(|&size| size < 100));
}
