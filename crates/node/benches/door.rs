//! What a visitor costs its door, and how soon visitors go on when a door is paused. It reads Linux's `/proc`.
//!
//! `cargo bench -p driftmoor --bench door -- [VISITORS]` takes about two minutes. Twelve peers and two doors run on loopback. All
//! visitors come in by one door, over TLS, spread three to an island, and play the lab's mix at one action a second each.

#[allow(dead_code)]
#[path = "../tests/processes/world.rs"]
mod world;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use api::Outcome;
use bot::Deed;
use client::Visit;
use futures_util::future::join_all;
use rules::Action;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tokio_rustls::TlsConnector;
use wire::{CellId, Hash, Identity, Invite, Rng};
use world::{World, eventually};

type Client = client::Client<api::Driftmoor>;

const PEERS: usize = 12;
const SPAN: Duration = Duration::from_secs(30);
const TO_AN_ISLAND: u32 = 3;
/// What a message costs a phone beyond its frame: a TLS record, and a segment and its acknowledgment with timestamps.
const OVERHEAD: u64 = 22 + 2 * 52;

/// Of all visitors, both ways.
static BYTES: AtomicU64 = AtomicU64::new(0);

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let count: u32 = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(250);
    let mut world = World::of(PEERS).await;
    let doors = [PEERS, PEERS + 1];
    let made = rcgen::generate_simple_self_signed(doors.map(|door| world.ip(door).to_string())).unwrap();
    let [chain, key] = ["pem", "key"].map(|end| world.folder(0).with_extension(end).display().to_string());
    std::fs::write(&chain, made.cert.pem()).and(std::fs::write(&key, made.signing_key.serialize_pem())).unwrap();
    let proxy = add_tls(made.cert.der().clone()).await;
    for door in doors {
        let (invite, at) = (world.client(0).invite().await.unwrap(), format!("{}:7480", world.ip(door)));
        world
            .add(&["join", &invite, "--door", &at, "--door-listen", &at, "--door-cert", &chain, "--door-key", &key])
            .await;
    }
    let link =
        eventually("a link", async || world.cli(PEERS, &["invite", "--link"]).await.out.parse::<Invite>().ok()).await;
    let (door, islands) = (world.pid(PEERS), count.div_ceil(TO_AN_ISLAND));
    let visitors = join_all((0..count).map(|number| arrive(&link, proxy, number, islands))).await;
    report("first login", visitors.iter().map(|(_, took)| *took));
    sleep(Duration::from_secs(15)).await;

    BYTES.store(0, Ordering::Relaxed);
    let (before, began) = (processor_time(door), Instant::now());
    let played = join_all(visitors.iter().zip(0..).map(|((client, _), seed)| play(client, seed, islands))).await;
    let cores = (processor_time(door) - before).as_secs_f64() / began.elapsed().as_secs_f64();
    report("action saved", played.iter().flat_map(|(times, ..)| times.clone()));
    let (failed, bytes) = (played.iter().map(|(_, failed)| failed).sum::<usize>(), BYTES.load(Ordering::Relaxed));
    let megabytes_an_hour = bytes as f64 / 1e6 / f64::from(count) * 3600.0 / began.elapsed().as_secs_f64();
    println!("{failed} actions refused or unknown; {megabytes_an_hour:.1} MB an hour for each visitor");
    println!(
        "{count} visitors take {cores:.2} cores and {} MB: {:.0} visitors a core",
        memory_mb(door),
        f64::from(count) / cores
    );

    kill_process(door, Signal::STOP).unwrap();
    let paused = Instant::now();
    let goes_on = async |(client, _): &(Client, _)| {
        let outcome = client.act(Action::Say { text: "here".into() }).await;
        if !matches!(outcome, Outcome::Saved { .. }) {
            println!("{outcome:?} after {:.1?}", paused.elapsed());
            return None;
        }
        Some(paused.elapsed())
    };
    let times = Vec::from_iter(join_all(visitors.iter().map(goes_on)).await.into_iter().flatten());
    println!("{} actions refused or unknown after the door was paused", visitors.len() - times.len());
    report("saved after the door was paused", times.into_iter());
}

/// A proxy that speaks TLS to the doors, which the Rust client does not, and counts the bytes.
#[expect(deprecated, reason = "the door has only the same provider of ciphers")]
async fn add_tls(certificate: rustls::pki_types::CertificateDer<'static>) -> SocketAddr {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate).unwrap();
    let config = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let (tls, listener) =
        (TlsConnector::from(Arc::new(config)), TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap());
    let addr = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((visitor, _)) = listener.accept().await {
            tokio::spawn(tunnel(visitor, tls.clone()));
        }
    });
    addr
}

async fn tunnel(visitor: TcpStream, tls: TlsConnector) -> Option<()> {
    visitor.set_nodelay(true).ok()?;
    let (mut visitor, mut head) = (BufReader::new(visitor), String::new());
    while visitor.read_line(&mut head).await.ok()? > "\r\n".len() {}
    let addr: SocketAddr = head.split(' ').nth(1)?.parse().ok()?;
    let door = TcpStream::connect(addr).await.ok()?;
    door.set_nodelay(true).ok()?;
    let door = tls.connect(addr.ip().into(), door).await.ok()?;
    visitor.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.ok()?;
    let ((from_visitor, to_visitor), (from_door, to_door)) = (tokio::io::split(visitor), tokio::io::split(door));
    tokio::select! { ended = count(from_visitor, to_door) => ended, ended = count(from_door, to_visitor) => ended }
}

async fn count(mut from: impl AsyncReadExt + Unpin, mut to: impl AsyncWriteExt + Unpin) -> Option<()> {
    let mut buffer = vec![0; 16 << 10];
    loop {
        let len = from.read(&mut buffer).await.ok().filter(|&len| len > 0)?;
        BYTES.fetch_add(len as u64 + OVERHEAD * len.div_ceil(1400) as u64, Ordering::Relaxed);
        to.write_all(&buffer[..len]).await.and(to.flush().await).ok()?;
    }
}

async fn arrive(link: &Invite, proxy: SocketAddr, number: u32, islands: u32) -> (Client, Duration) {
    sleep(Duration::from_millis(100) * number).await;
    let (began, key) = (Instant::now(), Identity::from_secret(Hash::of(&number.to_le_bytes()).0));
    let visit = Visit::new(key, link.clone(), "V").through_proxy(proxy);
    let client = eventually("a door", async || Client::visiting(visit.clone()).await.ok()).await;
    client.scene().await;
    let took = began.elapsed();
    client.act(Action::Sail { cell: CellId(number % islands) }).await;
    (client, took)
}

/// Gives the times of its saved actions, and how many failed.
async fn play(client: &Client, seed: u64, islands: u32) -> (Vec<Duration>, usize) {
    let (rng, end) = (&mut Rng::with_seed(seed), Instant::now() + SPAN);
    let (mut times, mut failed) = (Vec::new(), 0);
    let mut due = Instant::now() + Duration::from_millis(rng.u64(..1000));
    while due < end {
        tokio::time::sleep_until(due.into()).await;
        let scene = client.scene().await;
        let deeds = [
            (55, Deed::Walk),
            (75, Deed::Gather),
            (81, Deed::Craft),
            (85, Deed::Build),
            (90, Deed::Trade),
            (97, Deed::Say),
        ];
        let lot = rng.u8(..100);
        let action = match deeds.into_iter().find(|(below, _)| lot < *below) {
            Some((_, deed)) => bot::choose(deed, client.player(), &scene.view, &scene.satchel, scene.tick, &[], rng),
            None => Action::Sail { cell: CellId(rng.u32(..islands)) },
        };
        match client.act(action).await {
            Outcome::Saved { .. } => times.push(due.elapsed()),
            Outcome::AgainstRules { .. } => {}
            Outcome::Refused { .. } | Outcome::Unknown => failed += 1,
        }
        due += Duration::from_secs(1);
    }
    (times, failed)
}

fn report(what: &str, times: impl Iterator<Item = Duration>) {
    let mut times = Vec::from_iter(times);
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100].as_millis());
    println!("{what}: {} times, p50 {p50} ms, p99 {p99} ms, max {max} ms", times.len());
}

/// Of all its threads, in the kernel too.
fn processor_time(process: Pid) -> Duration {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", process.as_raw_nonzero())).unwrap();
    Duration::from_millis(10 * stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>())
}

fn memory_mb(process: Pid) -> u64 {
    let pages = std::fs::read_to_string(format!("/proc/{}/statm", process.as_raw_nonzero())).unwrap();
    pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap() * 4096 / 1_000_000
}
