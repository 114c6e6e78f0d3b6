//! Prints the numbers in `journal/overlay.md`.
//!
//!     cargo run --release -p driftmoor-overlay --example measure -- PEERS [UNREACHABLE_SHARE] [MINUTES] [SPLITS]

#[path = "../tests/net/mod.rs"]
mod net;

use std::time::Duration;

use driftmoor_overlay::CLOSEST;
use net::{EVENING, Net};

fn main() {
    let argument = |place, default| std::env::args().nth(place).map_or(default, |it| it.parse().expect("a number"));
    let (peers, minutes) = (argument(1, 4000.0), argument(3, 15.0));
    let mut net = Net::settled(peers as usize, 1);
    net.unreachable = argument(2, 0.0);
    net.churn(minutes as usize * 60, EVENING);

    net.packets = 0.0;
    net.churn(60, EVENING);
    let table = net.up().iter().map(|&peer| net.overlay(peer).len()).sum::<usize>() as f64 / peers;
    println!(
        "upkeep {:.2} packets/s, table {table:.0}, dead {:.1}%, nearest 20 known {:.1}%",
        net.packets / 60.0 / peers,
        100.0 * net.dead_share(),
        100.0 * net.neighbours_known(CLOSEST)
    );
    lookups(&mut net);
    for minority in [2, 10].into_iter().take(argument(4, 0.0) as usize) {
        split(&mut net, minority);
    }
}

fn lookups(net: &mut Net) {
    let directory = net.directory();
    for hosts in [7, 4] {
        report(net, &format!("find_cell, {hosts} hosts"), 4000, |net, peer| net.find_cell(peer, &directory, hosts));
    }
    report(net, "find_peers", 2000, |net, peer| {
        let key = net.any_key();
        net.find_peers(peer, key)
    });
    let mut newcomers = Vec::new();
    report(net, "newcomer, 7 hosts", net.up().len() / 40, |net, _| {
        let inviter = std::iter::repeat_with(|| net.anybody()).find(|peer| !newcomers.contains(peer)).unwrap();
        let peer = net.invite(inviter);
        newcomers.push(peer);
        net.find_cell(peer, &directory, 7)
    });
}

fn report(net: &mut Net, name: &str, count: usize, mut start: impl FnMut(&mut Net, usize) -> usize) {
    let first = net.searches.len();
    let peers: Vec<usize> = (0..count).map(|_| net.anybody()).collect();
    for batch in peers.chunks(count.div_ceil(20)) {
        batch.iter().for_each(|&peer| _ = start(net, peer));
        net.run(1.0);
    }
    net.run(10.0);
    let searches = &net.searches[first..];
    let ended = searches.iter().map(|search| search.found.or(search.done.as_ref().map(|done| done.0)));
    let mut took: Vec<Duration> = ended.map(|took| took.expect("lookups end")).collect();
    took.sort();
    let mean = |of: fn(&net::Search) -> usize| searches.iter().map(of).sum::<usize>() as f64 / count as f64;
    println!(
        "{name}: p50 {} ms, p99 {} ms, {:.1} queries, {:.1} hops, {} met a host",
        took[count / 2].as_millis(),
        took[count * 99 / 100].as_millis(),
        mean(|search| search.queries),
        mean(|search| search.hops),
        searches.iter().filter(|search| search.found.is_some()).count()
    );
}

/// Cuts off one peer in `minority` for five minutes.
fn split(net: &mut Net, minority: usize) {
    net.peers.iter_mut().step_by(minority).for_each(|peer| peer.side = 1);
    net.churn(300, EVENING);
    net.peers.iter_mut().for_each(|peer| peer.side = 0);
    print!("1/{minority} split off; nearest 20 known after");
    for seconds in (0..=30).step_by(5) {
        net.packets = 0.0;
        print!(" {seconds} s: {:.1}%", 100.0 * net.neighbours_known(CLOSEST));
        net.run(5.0);
        print!(" ({:.0} packets/s)", net.packets / 5.0 / net.up().len() as f64);
    }
    println!();
}
