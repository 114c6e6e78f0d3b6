//! Prints the tables of `journal/noticing-a-death.md` and `journal/pacing.md`.
//!
//!     cargo run --release -p driftmoor-link --example compare

#[allow(dead_code, reason = "the stories use the rest")]
#[path = "../tests/stories/net.rs"]
mod net;

use std::time::Duration;

use driftmoor_link::{Class, Health, Tuning};
use net::{Net, ms, quantile, stand_in};
use wire::{Blob, Time};

const PEERS: usize = 120;

fn main() {
    let heartbeats = |quiet| Tuning { quiet: ms(quiet), alarms: false, ..Tuning::default() };
    println!(
        "| design | packets/s | Suspect at all | Down at one | Down at all | false, calm | lossy | full routers |"
    );
    let designs = [
        ("heartbeats every 3 s", heartbeats(3000), false),
        ("heartbeats every 1 s", heartbeats(1000), false),
        ("heartbeats every 0.3 s", heartbeats(300), false),
        ("3 s, alarms from whoever notices", Tuning::default(), false),
        ("3 s, alarms passed on", Tuning::default(), true),
    ];
    let rows = designs.map(|(name, tuning, pass_on)| std::thread::spawn(move || noticing(name, tuning, pass_on)));
    rows.into_iter().for_each(|row| println!("{}", row.join().unwrap()));

    println!("\n| Mbit/s | design | learned | share | router p99 | commit p50 / p99 | view p50 / p99 |");
    for kbit in [2000, 3000, 10_000, 17_000] {
        pacing(kbit, "no copying", true, 0);
        pacing(kbit, "unpaced", false, 1 << 20);
        pacing(kbit, "paced", true, 1 << 20);
    }

    println!("\n| second | Mbit/s | learned | share | router max |");
    slowing_down();
}

/// Peers on a ring, each group being nine of 16 neighbours, as placement makes them: about 28 partners each.
fn world(seed: u64, tuning: Tuning, pass_alarms_on: bool) -> Net {
    let mut net = Net::strangers(PEERS, seed, tuning);
    net.pass_alarms_on = pass_alarms_on;
    for cell in 0..5 * PEERS {
        let mut nearest: Vec<_> = (0..16).map(|n| (cell + n) % PEERS).collect();
        net.rng.shuffle(&mut nearest);
        net.form(nearest[..9].to_vec());
    }
    net.run(ms(30_000));
    net.forget();
    net
}

fn noticing(name: &str, tuning: Tuning, pass_alarms_on: bool) -> String {
    let [mut suspect_all, mut down_one, mut down_all] = [const { Vec::new() }; 3];
    let mut net = world(1, tuning, pass_alarms_on);
    for dead in (0..PEERS).cycle().take(300) {
        let died = net.now;
        net.kill(dead);
        net.run(ms(6000));
        let partners: Vec<_> = net.groups.iter().filter(|group| group.contains(&dead)).flatten().copied().collect();
        let times = |health| {
            let others = partners.iter().filter(|&&n| n != dead);
            others.map(|&n| net.reported(n, dead, health).unwrap_or(Time::NEVER) - died).collect::<Vec<_>>()
        };
        suspect_all.push(quantile(times(Health::Suspect), 1.0));
        down_one.extend(times(Health::Down));
        down_all.push(quantile(times(Health::Down), 1.0));
        net.restart(dead);
        net.run(ms(8000));
        net.forget();
    }

    // Ten minutes in which nobody dies, and a fifth of the peers have some trouble on and off.
    let false_alarms = |trouble: fn(&mut net::Node, bool)| {
        let mut net = world(2, tuning, pass_alarms_on);
        for is_on in [true, false].repeat(10) {
            net.nodes.iter_mut().step_by(5).for_each(|node| trouble(node, is_on));
            net.run(ms(30_000));
        }
        let packets = quantile(net.nodes.iter().map(|node| node.sent.len()).collect(), 0.5) as f64 / 600.0;
        let per_peer_hour = |health| net.reports(health) as f64 * 6.0 / PEERS as f64;
        (packets, format!("{:.0} / {:.2}", per_peer_hour(Health::Suspect), per_peer_hour(Health::Down)))
    };
    let (packets, calm) = false_alarms(|_, _| ());
    let (_, lossy) = false_alarms(|node, _| node.loss = 0.05);
    let (_, full) = false_alarms(|node, is_on| node.other_kbit = if is_on { 12_000 } else { 0 });
    let [suspect_all, down_one, down_all] = [suspect_all, down_one, down_all].map(spread);
    format!("| {name} | {packets:.1} | {suspect_all} | {down_one} | {down_all} | {calm} | {lossy} | {full} |")
}

/// For two minutes a coordinator sends a commit every 20 ms and a view every second, and copies a chunk to a recruit
/// whenever the last one has left. Times are what is added to the bare distance.
fn pacing(kbit: u64, name: &str, pacing: bool, chunk: usize) {
    let mut net = Net::strangers(9, 3, Tuning { pacing, ..Tuning::default() });
    net.nodes[0].kbit = kbit;
    net.form((0..9).collect());
    net.run(ms(10_000));
    net.forget();
    let learned = net.nodes[0].links.own_vitals().uplink_kbit;
    for step in 0..6000 {
        let sent_at = net.now.0.to_le_bytes().to_vec();
        net.send(0, 3 + step % 6, Class::Commit, sent_at.clone(), stand_in(100));
        if step % 50 == 0 {
            net.send(0, 2, Class::View, sent_at, stand_in(16_000));
        }
        if chunk > 0 && net.nodes[0].links.backlog(Class::Repair) == 0 {
            net.send(0, 1, Class::Repair, "chunk", stand_in(chunk));
        }
        net.run(ms(20));
    }
    let (share, wait) = (100.0 * net.nodes[0].share(ms(120_000)), net.nodes[0].router_wait(0.99).as_millis());
    net.run(ms(10_000));
    let delays = |to| {
        let sent_at = |head: &[u8]| Time(u64::from_le_bytes(head.try_into().unwrap()));
        let delay =
            |(at, head, _): (Time, wire::Bytes, Blob)| (at - sent_at(&head)).saturating_sub(net.distance(0, to));
        net.inbox(to).into_iter().map(delay).collect::<Vec<_>>()
    };
    let (commits, views) = (spread((3..9).flat_map(delays).collect()), spread(delays(2)));
    let (mbit, learned) = (kbit / 1000, f64::from(learned) / 1000.0);
    println!("| {mbit} | {name} | {learned:.1} | {share:.0}% | {wait} | {commits} | {views} |");
}

fn slowing_down() {
    let mut net = Net::settled(9, 4);
    (0..30).for_each(|_| net.send(0, 1, Class::Repair, "chunk", stand_in(1 << 20)));
    for second in 0..10 {
        net.nodes[0].kbit = if second < 2 { 10_000 } else { 2000 };
        net.forget();
        net.run(ms(1000));
        let node = &net.nodes[0];
        let (mbit, learned) = (node.kbit / 1000, f64::from(node.links.own_vitals().uplink_kbit) / 1000.0);
        let (share, wait) = (100.0 * node.share(ms(1000)), node.router_wait(1.0).as_millis());
        println!("| {second} | {mbit} | {learned:.1} | {share:.0}% | {wait} |");
    }
}

/// The median and the 99th percentile, in milliseconds.
fn spread(times: Vec<Duration>) -> String {
    format!("{} / {}", quantile(times.clone(), 0.5).as_millis(), quantile(times, 0.99).as_millis())
}
