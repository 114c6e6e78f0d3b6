//! Measures the link emulator from outside: how much it adds to a known delay, under a given load.
//!
//!     cargo run --release -p driftmoor-live --example links -- PEERS PACKETS_PER_S SHARDS

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use driftmoor_live::net::{Network, Plan, Ports};
use driftmoor_live::{Clock, DEFAULT_PORT};
use stage::{Conditions, Overrides, PeerNo, Population, Scenario};
use wire::Rng;

const LASTS: Duration = Duration::from_secs(5);
/// Links so fast and steady that a datagram should take exactly this long.
const DELAY: Duration = Duration::from_millis(20);
const LINKS: &str = "uplink_mbit = [[1, 10000]]\ndownlink_mbit = [[1, 10000]]\n[network]\n\
    regions = [{ name = 'a', radius_ms = 0 }]\nlast_mile_ms = [10, 10]\njitter_ms = 0\nloss = 0";
const SENDERS: usize = 6;

fn main() -> Result<()> {
    let args: Vec<u32> = std::env::args().skip(1).map(|arg| arg.parse()).collect::<Result<_, _>>()?;
    let [peers, rate, shards] = args[..] else { bail!("give PEERS, PACKETS_PER_S and SHARDS") };
    let scenario = Scenario::parse(&format!("[peers]\nonline = {peers}\n{LINKS}"), Overrides::default())?;
    let population = Population::new(&scenario);
    let plan = Plan {
        port: DEFAULT_PORT,
        hosts: vec![Ipv4Addr::LOCALHOST],
        machine: 0,
        shards: shards as usize,
        addresses: Default::default(),
    };
    let network = Network::start(Ports::claim(plan)?, &population, Clock::starting_at(Instant::now()));
    let plan = network.plan();
    let mut sockets = Vec::new();
    for peer in population.first() {
        network.connect(peer, Conditions::sound(&population.traits(peer)));
        sockets.push(UdpSocket::bind(plan.private(peer))?);
    }

    // Peer 0 times what it gets. The others only make load, and never read.
    let (began, timed) = (Instant::now(), AtomicU64::new(0));
    let mut errors = Vec::new();
    sockets[0].set_read_timeout(Some(Duration::from_secs(1)))?;
    thread::scope(|scope| {
        for sender in 0..SENDERS {
            let (sockets, timed, mut rng) = (&sockets, &timed, Rng::with_seed(sender as u64));
            scope.spawn(move || {
                let gap = Duration::from_secs(SENDERS as u64) / rate;
                for due in (0..).map(|n| gap * n).take_while(|due| *due < LASTS) {
                    thread::sleep(due.saturating_sub(began.elapsed()));
                    let (from, to, mut bytes) = (rng.choice(sockets).unwrap(), rng.u32(..peers), [0; 150]);
                    timed.fetch_add((to == 0).into(), Ordering::Relaxed);
                    bytes[..16].copy_from_slice(&began.elapsed().as_nanos().to_le_bytes());
                    from.send_to(&bytes, plan.advertised(PeerNo(to))).unwrap();
                }
            });
        }
        let mut stamp = [0; 16];
        while sockets[0].recv(&mut stamp).is_ok() {
            errors.push(((began.elapsed() - DELAY).as_nanos() - u128::from_le_bytes(stamp)) / 1000);
        }
    });

    errors.sort_unstable();
    let (fidelity, at) = (network.take_fidelity(), |share: f64| errors[(errors.len() as f64 * share) as usize]);
    let own = |share| fidelity.lateness_us.value_at_quantile(share);
    println!("{} carried, {} dropped", fidelity.lateness_us.len(), fidelity.dropped);
    println!("by its own account: p50 {} µs, p99 {} µs, p99.9 {} µs late", own(0.5), own(0.99), own(0.999));
    println!("socket to socket:   p50 {} µs, p99 {} µs late, {} of {timed:?} came", at(0.5), at(0.99), errors.len());
    Ok(())
}
