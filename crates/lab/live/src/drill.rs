//! A large world on real processes is backed up under play, wholly lost, and restored from the backup and its players' keys.
//!
//! The peers talk straight over loopback, so the times are those of processors and disks. The old world's replicas share one
//! file for each chunk. So it takes room for the backup, and as much again for the new founder and for each follower.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use api::Outcome;
use parking_lot::Mutex;
use rayon::prelude::*;
use rules::{Action, ItemId};
use stage::{FOUNDER, Overrides, PeerNo, Population, Scenario, StartingWorld};
use store::{Chunks, Folder, Marks, Profile, Seed};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use wire::{Blob, CellId, PlayerId};

use crate::machine::{Places, Scratch};
use crate::net::Plan;
use crate::seed;

type Client = client::Client<api::Driftmoor>;

const GLANCE: Duration = Duration::from_millis(100);
const BETWEEN_ACTIONS: Duration = Duration::from_secs(1);
const PLAY_BEFORE: Duration = Duration::from_secs(15);
/// For a peer to start, a cell to answer, or a count to move.
const PATIENCE: Duration = Duration::from_secs(180);
const AUDITS_AT_ONCE: usize = 24;

pub struct Drill {
    pub binary: PathBuf,
    pub data_dir: PathBuf,
    pub port: u16,
    pub peers: u32,
    pub cells: u32,
    pub cell_kb: f64,
    /// So many of the players join the successor.
    pub followers: u32,
    pub seed: u64,
}

/// It is killed when dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Process {
    /// The most that it has had at once. `None` once it has ended.
    fn peak_mb(&self) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.id())).ok()?;
        let kb = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().strip_suffix(" kB")?;
        kb.parse::<u64>().ok().map(|kb| kb / 1000)
    }
}

/// What the players have been told.
#[derive(Clone, Default)]
struct Play {
    /// Nothing that they do uses an item up.
    items: BTreeSet<ItemId>,
    saved: usize,
    failed: usize,
}

struct Site<'a> {
    drill: &'a Drill,
    population: Population,
    plan: Plan,
    scratch: Scratch,
}

impl Drill {
    /// Gives each figure to `show` as it is measured. Fails if the successor lacks anything.
    pub fn run(&self, show: impl Fn(String)) -> Result<()> {
        let text = format!(
            "peers.online = {}\npeers.nat = [[1.0, 'open']]\nworld.cells_per_peer = {}",
            self.peers,
            f64::from(self.cells) / f64::from(self.peers)
        );
        let overrides = Overrides { seed: Some(self.seed), cell_kb: Some(self.cell_kb), ..Overrides::default() };
        let population = Population::new(&Scenario::parse(&text, overrides)?);
        let (hosts, addresses) = (vec![Ipv4Addr::LOCALHOST], population.addresses().clone());
        let plan = Plan { port: self.port, hosts, machine: 0, shards: 1, addresses };
        let site = Site { drill: self, population, plan, scratch: Scratch::new(&self.data_dir)? };
        let world = site.write_world()?;
        let bytes: u64 = world.cells().iter().map(|cell| cell.bytes()).sum();
        show(format!("{} cells of {:.2} GB, on {} peers", world.cells().len(), bytes as f64 / 1e9, self.peers));
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let due = site.back_up_under_play(&show).await?;
            for peer in site.population.first() {
                let Places { folder, marks, .. } = Places::of(&site.scratch, peer);
                [folder, marks].iter().try_for_each(fs::remove_dir_all)?;
            }
            site.restore(&world, &due, &show).await
        })
    }
}

impl Site<'_> {
    fn archive(&self) -> PathBuf {
        self.scratch.disk.join("backups")
    }

    fn folder(&self, peer: PeerNo) -> PathBuf {
        Places::of(&self.scratch, peer).folder
    }

    fn write_world(&self) -> Result<StartingWorld> {
        let address = |peer| self.plan.advertised(peer).into();
        let world = StartingWorld::new(&self.population, address, |page| Blob::Bytes(page.bytes()).name());
        for peer in self.population.first() {
            let (disk, places) = (world.disk(peer), Places::of(&self.scratch, peer));
            let profile = seed::profile(&self.population, &self.plan, peer, None);
            let (identity, profile) = (&self.population.identity(peer), &Profile { listen: address(peer), ..profile });
            let mark = Some((&Marks::Dir(places.marks), disk.mark));
            Seed { identity, profile, records: disk.records, mark }.write(&places.folder)?;
        }
        world.cells().par_iter().try_for_each(|cell| {
            let hosts = Vec::from_iter(cell.voters.iter().map(|&(_, peer)| Chunks::of(&self.folder(peer))));
            for (chunk, page) in &cell.chunks {
                hosts[0].seed(chunk.hash, &page.bytes())?;
                hosts[1..].iter().try_for_each(|it| fs::hard_link(hosts[0].path(chunk.hash), it.path(chunk.hash)))?;
            }
            std::io::Result::Ok(())
        })?;
        Ok(world)
    }

    fn command(&self, peer: PeerNo, words: &[&str]) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.folder(peer).with_extension("log"))?;
        let mut command = Command::new(&self.drill.binary);
        command.args(words).arg("--dir").arg(self.folder(peer));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    fn start(&self, peer: PeerNo, words: &[&str]) -> Result<Process> {
        let (mut command, marks) = (self.command(peer, words)?, Places::of(&self.scratch, peer).marks);
        let (udp, http) = (self.plan.advertised(peer).to_string(), self.plan.private(peer).to_string());
        command.arg("--marks").arg(&marks).arg("--state").arg(&marks).args(["--listen", &udp, "--http", &http]);
        Ok(Process(command.args(["--dht", "off", "--lan", "off", "--map-port", "never"]).spawn()?))
    }

    fn last_words(&self, peer: PeerNo) -> String {
        let log = fs::read_to_string(self.folder(peer).with_extension("log")).unwrap_or_default();
        Vec::from_iter(log.lines().skip(log.lines().count().saturating_sub(20))).join("\n")
    }

    /// Once its player has saved an action.
    async fn client(&self, peer: PeerNo) -> Result<Client> {
        let plays = async {
            loop {
                if let Ok(client) = Client::in_folder(self.folder(peer)).await
                    && matches!(client.act(Action::Say { text: "here".into() }).await, Outcome::Saved { .. })
                {
                    return client;
                }
                sleep(GLANCE).await;
            }
        };
        timeout(PATIENCE, plays).await.with_context(|| format!("{peer} cannot play:\n{}", self.last_words(peer)))
    }

    /// Returns how long the founder's command took, and its memory.
    async fn time(&self, words: &[&str]) -> Result<String> {
        let mut process = Process(self.command(FOUNDER, words)?.arg(self.archive()).spawn()?);
        let (began, mut peak) = (Instant::now(), 0);
        loop {
            peak = process.peak_mb().unwrap_or(peak);
            if let Some(status) = process.0.try_wait()? {
                ensure!(status.success(), "`{}` has failed:\n{}", words.join(" "), self.last_words(FOUNDER));
                return Ok(format!("{:.1} s, in {peak} MB", began.elapsed().as_secs_f64()));
            }
            sleep(GLANCE).await;
        }
    }

    /// Returns the items that players had before the last backup began. All peers have been killed by then.
    async fn back_up_under_play(&self, show: &impl Fn(String)) -> Result<BTreeSet<ItemId>> {
        let peers = self.population.first().map(|peer| self.start(peer, &["run"])).collect::<Result<Vec<_>>>()?;
        let (play, mut players, mut due) = (Arc::new(Mutex::new(Play::default())), JoinSet::new(), BTreeSet::new());
        for peer in self.population.first() {
            let (client, rng) = (self.client(peer).await?, self.population.rng("drill", peer));
            players.spawn(wander(client, rng, self.population.world().cells, play.clone()));
        }
        sleep(PLAY_BEFORE).await;
        for which in ["first", "next"] {
            let before = play.lock().clone();
            let (cost, after) = (self.time(&["backup", "--keep", "1"]).await?, play.lock().clone());
            let manifest = store::Dated::open(&store::Archive::choose(&self.archive())?, &rules::Driftmoor)?.manifest;
            let (saved, failed) = (after.saved - before.saved, after.failed - before.failed);
            let fetched = manifest.fetched as f64 / 1e6;
            show(format!(
                "{which} backup: {cost}, {fetched:.1} MB fetched. {saved} actions were saved, and {failed} not"
            ));
            due = before.items;
        }
        show(format!("the backup's peer: {} MB", peers[0].peak_mb().unwrap_or_default()));
        show(format!("check: {}", self.time(&["backup", "--check"]).await?));
        Ok(due)
    }

    async fn restore(&self, world: &StartingWorld, due: &BTreeSet<ItemId>, show: &impl Fn(String)) -> Result<()> {
        let returning = Vec::from_iter(self.population.first().take(1 + self.drill.followers as usize));
        for &peer in &returning {
            Folder::lock(&self.folder(peer))?.save_identity(&self.population.identity(peer))?;
        }
        let (began, archive) = (Instant::now(), self.archive().display().to_string());
        let founder = self.start(FOUNDER, &["refound", "--backup-only", "--from", &archive])?;
        let client = Arc::new(self.client(FOUNDER).await?);
        let since =
            || format!("{:.1} s, in {} MB", began.elapsed().as_secs_f64(), founder.peak_mb().unwrap_or_default());
        show(format!("from `refound` until the founder has saved an action: {}", since()));
        let mut followers = Vec::new();
        for &peer in &returning[1..] {
            followers.push(self.start(peer, &["join", &client.invite().await?])?);
            self.client(peer).await?;
        }
        if !followers.is_empty() {
            until_nothing_rests_on_the_backup(&client).await?;
            show(format!("until nothing rests on the backup: {}", since()));
        }

        let (avatars, items) = audit_all(world, &client).await?;
        show(format!("until every cell has been born and audited: {}", since()));
        let players = BTreeSet::from_iter(world.contacts().iter().map(|it| it.id));
        ensure!(avatars.keys().eq(&players) && avatars.values().all(|&it| it == 1), "its avatars are {avatars:?}");
        ensure!(items.values().all(|&it| it == 1), "it has an item twice");
        ensure!(due.iter().all(|it| items.contains_key(it)), "it lacks an item that was saved before the backup");
        let folders = Vec::from_iter(returning.iter().map(|&peer| Chunks::of(&self.folder(peer))));
        let is_sound = |hash| folders.iter().any(|chunks| matches!(chunks.read(hash), Ok(Some(_))));
        let chunks = Vec::from_iter(world.cells().iter().flat_map(|cell| &cell.chunks));
        let lost = chunks.par_iter().filter(|(chunk, _)| !is_sound(chunk.hash)).count();
        ensure!(lost == 0, "{lost} chunks are in no folder");
        show(format!(
            "it has all {} chunks, {} avatars and {} items that were due",
            chunks.len(),
            players.len(),
            due.len()
        ));
        Ok(())
    }
}

/// Gathers, and sails to any cell.
async fn wander(client: Client, mut rng: wire::Rng, cells: u32, play: Arc<Mutex<Play>>) {
    loop {
        let action =
            if rng.bool() { Action::Gather { node: None } } else { Action::Sail { cell: CellId(rng.u32(..cells)) } };
        match client.act(action).await {
            Outcome::Saved { .. } => play.lock().saved += 1,
            Outcome::AgainstRules { .. } => {}
            _ => play.lock().failed += 1,
        }
        let scene = client.scene().await;
        play.lock().items.extend(scene.satchel.all().map(|item| item.id));
        sleep(BETWEEN_ACTIONS).await;
    }
}

/// Returns how often each avatar and each item is there. Fails if a cell has other pages than it began with.
async fn audit_all(
    world: &StartingWorld,
    client: &Arc<Client>,
) -> Result<(BTreeMap<PlayerId, usize>, BTreeMap<ItemId, usize>)> {
    let (mut avatars, mut items) = (BTreeMap::new(), BTreeMap::new());
    let (mut cells, mut open) = ((0..world.cells().len() as u32).map(CellId), JoinSet::new());
    loop {
        for cell in cells.by_ref().take(AUDITS_AT_ONCE - open.len()) {
            open.spawn(audit(client.clone(), cell));
        }
        let Some(ended) = open.join_next().await else { return Ok((avatars, items)) };
        let api::Audit { cell, ledger, .. } = ended??;
        let seeded = &world.cells()[cell.0 as usize].ledger;
        ensure!((&ledger.pages, ledger.mural) == (&seeded.pages, seeded.mural), "cell {cell} has other pages");
        for avatar in ledger.avatars {
            *avatars.entry(avatar).or_default() += 1;
        }
        for (item, _) in ledger.items {
            *items.entry(item.id).or_default() += 1;
        }
    }
}

async fn audit(client: Arc<Client>, cell: CellId) -> Result<api::Audit> {
    let began = Instant::now();
    loop {
        match client.audit(cell).await {
            Err(_) if began.elapsed() < PATIENCE => sleep(GLANCE).await,
            answer => return answer.with_context(|| format!("cell {cell} does not answer")),
        }
    }
}

async fn until_nothing_rests_on_the_backup(client: &Client) -> Result<()> {
    let (mut least, mut since) = (u32::MAX, Instant::now());
    while least > 0 {
        let left = client.status().await?.on_backup;
        if left < least {
            (least, since) = (left, Instant::now());
        } else if since.elapsed() > PATIENCE {
            bail!("{left} cells still rest on the backup");
        }
        sleep(10 * GLANCE).await;
    }
    Ok(())
}
