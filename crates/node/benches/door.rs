//! What a visitor costs its door, and how soon visitors go on when a door is paused. It reads Linux's `/proc`.
//!
//! `cargo bench -p driftmoor --bench door -- [VISITORS]` takes about two minutes. Twelve peers and two doors run on loopback. All
//! visitors come in by one door, spread three to an island, and play the lab's mix at one action a second each.

#[allow(dead_code)]
#[path = "../tests/processes/world.rs"]
mod world;

use std::time::{Duration, Instant};

use api::Outcome;
use bot::Deed;
use client::Visit;
use futures_util::future::join_all;
use rules::Action;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;
use wire::{CellId, Hash, Identity, Invite, Rng};
use world::{World, eventually};

type Client = client::Client<api::Driftmoor>;

const PEERS: usize = 12;
const SPAN: Duration = Duration::from_secs(30);
const TO_AN_ISLAND: u32 = 3;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let count: u32 = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(250);
    let mut world = World::of(PEERS).await;
    for door in [PEERS, PEERS + 1] {
        let (invite, at) = (world.client(0).invite().await.unwrap(), format!("{}:7480", world.ip(door)));
        world.add(&["join", &invite, "--door", &format!("http://{at}"), "--door-listen", &at]).await;
    }
    let link =
        eventually("a link", async || world.cli(PEERS, &["invite", "--link"]).await.out.parse::<Invite>().ok()).await;
    let (door, islands) = (world.pid(PEERS), count.div_ceil(TO_AN_ISLAND));
    let visitors = join_all((0..count).map(|number| arrive(&link, number, islands))).await;
    report("first login", visitors.iter().map(|(_, took)| *took));
    sleep(Duration::from_secs(15)).await;

    let (before, began) = (processor_time(door), Instant::now());
    let played = join_all(visitors.iter().zip(0..).map(|((client, _), seed)| play(client, seed, islands))).await;
    let cores = (processor_time(door) - before).as_secs_f64() / began.elapsed().as_secs_f64();
    report("action saved", played.iter().flat_map(|(times, ..)| times.clone()));
    let (failed, bytes) = played.iter().fold((0, 0), |sums, (_, failed, bytes)| (sums.0 + failed, sums.1 + bytes));
    let megabytes_an_hour = bytes as f64 / 1e6 / f64::from(count) * 3600.0 / SPAN.as_secs_f64();
    println!("{failed} actions refused or unknown; {megabytes_an_hour:.1} MB of replies an hour for each visitor");
    println!(
        "{count} visitors take {cores:.2} cores and {} MB: {:.0} visitors a core",
        memory_mb(door),
        f64::from(count) / cores
    );

    kill_process(door, Signal::STOP).unwrap();
    let paused = Instant::now();
    let goes_on = async |(client, _): &(Client, _)| {
        let outcome = client.act(Action::Say { text: "here".into() }).await;
        matches!(outcome, Outcome::Saved { .. }).then(|| paused.elapsed())
    };
    let times = Vec::from_iter(join_all(visitors.iter().map(goes_on)).await.into_iter().flatten());
    println!("{} actions refused or unknown after the door was paused", visitors.len() - times.len());
    report("saved after the door was paused", times.into_iter());
}

async fn arrive(link: &Invite, number: u32, islands: u32) -> (Client, Duration) {
    sleep(Duration::from_millis(100) * number).await;
    let (began, key) = (Instant::now(), Identity::from_secret(Hash::of(&number.to_le_bytes()).0));
    let visit = Visit::new(key, link.clone(), "V");
    let client = eventually("a door", async || Client::visiting(visit.clone()).await.ok()).await;
    client.scene().await;
    let took = began.elapsed();
    client.act(Action::Sail { cell: CellId(number % islands) }).await;
    (client, took)
}

/// Gives the times of its saved actions, how many failed, and the bytes of what it was shown.
async fn play(client: &Client, seed: u64, islands: u32) -> (Vec<Duration>, usize, usize) {
    let (rng, mut news, end) = (&mut Rng::with_seed(seed), client.news().await, Instant::now() + SPAN);
    let (mut times, mut failed, mut bytes) = (Vec::new(), 0, 0);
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
        while let Ok(reply) = news.try_recv() {
            bytes += serde_json::to_string(&reply).unwrap().len();
        }
        due += Duration::from_secs(1);
    }
    (times, failed, bytes)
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
