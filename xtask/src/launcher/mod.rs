//! The launcher owns a local world's processes and its network, so that a visitor can try to break it.
//!
//! Peers know nothing of it. It kills them with signals, cuts their traffic at its [`switchboard`], and learns how they
//! are by asking each one, as any client may.

mod bots;
mod desk;
mod orders;
mod processes;
mod survey;
mod switchboard;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use api::Status;
use client::Address;
use futures_util::future::join_all;
pub use orders::Order;
use processes::Processes;
pub use survey::Survey;
use survey::{LocalPeer, PeerState};
pub use switchboard::MAX_PEERS;
use switchboard::Switchboard;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use wire::Rng;

use crate::Client;

/// The peer whose player is the person at the browser.
const VISITOR: usize = 0;
/// It takes a second or two, so after this something is wrong.
const IN_PLAY_WITHIN: Duration = Duration::from_secs(60);
/// Often enough to watch a repair, and a peer that takes longer to answer is shown as it last was.
const SURVEY_EVERY: Duration = Duration::from_millis(500);

/// Who plays at the peers that are not the visitor's.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Company {
    Bots,
    /// Nobody, so that you can: each peer's folder has its address in api.url
    Nobody,
}

pub struct Launcher {
    processes: Processes,
    switchboard: Switchboard,
    orders: mpsc::Receiver<Order>,
    survey: watch::Sender<Survey>,
    desk: String,
    company: Company,
    clients: Vec<Client>,
    /// The last that each peer said of itself.
    statuses: BTreeMap<usize, Status>,
    /// When killed peers come back by themselves.
    revivals: BTreeMap<usize, Instant>,
    /// When the storm strikes next, if there is one.
    storm: Option<Instant>,
    /// How many peers there are to be. They join one at a time.
    wanted: usize,
    summoned: watch::Sender<bool>,
    invite: String,
    rng: Rng,
}

impl Launcher {
    pub fn new(program: PathBuf, dir: &Path, company: Company) -> Result<Self> {
        let (switchboard, listener) = Switchboard::open(dir)?;
        let ((order, orders), survey) = (mpsc::channel(8), watch::Sender::default());
        Ok(Self {
            processes: Processes::new(program, dir.to_owned(), switchboard.clone()),
            desk: desk::open(dir, listener, order, survey.subscribe())?,
            switchboard,
            orders,
            survey,
            company,
            clients: Vec::new(),
            statuses: BTreeMap::new(),
            revivals: BTreeMap::new(),
            storm: None,
            wanted: 0,
            summoned: watch::Sender::default(),
            invite: String::new(),
            rng: Rng::with_seed(std::process::id().into()),
        })
    }

    /// Founds the world or wakes it, and gives the address of the visitor's page.
    pub async fn start(&mut self, peers: usize, name: &str, sandbox: bool) -> Result<String> {
        let old = self.processes.size();
        self.wanted = old.max(peers);
        if old == 0 {
            let rules: &[_] = if sandbox { &["--sandbox"] } else { &[] };
            println!("Founding a world of {} peers...", self.wanted);
            self.processes.start(VISITOR, &[&["new", "--local", "--name", name], rules].concat()).await?;
        } else {
            println!("Waking the world, with {} peers...", self.wanted);
            for peer in 0..old {
                self.processes.start(peer, &["run"]).await?;
            }
        }
        let visitor = self.processes.client(VISITOR).await?;
        let in_play = timeout(IN_PLAY_WITHIN, visitor.scene()).await;
        in_play.context("the world did not come up. The peers' logs are beside their folders")?;
        self.invite = visitor.invite().await?;
        self.clients.push(visitor);
        while self.clients.len() < self.wanted {
            self.welcome().await?;
        }
        Ok(format!("{}&launcher={}", Address::in_folder(&self.visitors_folder())?.page().await?, self.desk))
    }

    pub fn visitors_folder(&self) -> PathBuf {
        self.processes.folder(VISITOR)
    }

    /// Obeys the atlas. Ends only if something fails.
    pub async fn run(&mut self) -> Result<()> {
        let mut surveys = interval(SURVEY_EVERY);
        surveys.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(order) = self.orders.recv() => {
                    let news = self.obey(order).await?;
                    self.survey.send_modify(|survey| survey.news = news);
                }
                _ = surveys.tick() => {
                    self.do_what_is_due().await?;
                    self.ask_peers().await;
                }
            }
            self.publish();
        }
    }

    pub async fn stop(&mut self) {
        self.processes.stop().await;
    }

    /// Gives the next peer its player, and first starts it if it is new to the world.
    async fn welcome(&mut self) -> Result<()> {
        let peer = self.clients.len();
        if !self.processes.is_running(peer) {
            self.processes.start(peer, &["join", &self.invite, "--name", &bots::name(peer)]).await?;
        }
        let client = self.processes.client(peer).await?;
        if self.company == Company::Bots {
            tokio::spawn(bots::play(client.clone(), self.clients[VISITOR].clone(), self.summoned.subscribe()));
        }
        self.clients.push(client);
        Ok(())
    }

    async fn ask_peers(&mut self) {
        let running: Vec<_> = (0..self.clients.len()).filter(|peer| self.processes.is_running(*peer)).collect();
        let answers = join_all(running.iter().map(|peer| timeout(SURVEY_EVERY, self.clients[*peer].status()))).await;
        let answers = running.into_iter().zip(answers).filter_map(|(peer, answer)| Some((peer, answer.ok()?.ok()?)));
        self.statuses.extend(answers);
    }

    fn state(&mut self, peer: usize) -> PeerState {
        match self.processes.is_running(peer) {
            false => PeerState::Killed,
            true if self.switchboard.cut_off.borrow().contains(&peer) => PeerState::CutOff,
            true => PeerState::Up,
        }
    }

    fn publish(&mut self) {
        let count = self.clients.len();
        let describe = |peer: usize| LocalPeer {
            id: self.clients[peer].player(),
            name: if peer == VISITOR { "You".into() } else { bots::name(peer) },
            state: self.state(peer),
            cell: self.statuses.get(&peer).and_then(|status| status.cell),
            hosts: self.statuses.get(&peer).map_or(0, |status| status.hosted.len() as u32),
        };
        let peers = (0..count).map(describe).collect();
        let (cells, crowd) = (survey::cells(self.statuses.values()), *self.summoned.borrow());
        self.survey.send_modify(|survey| {
            *survey = Survey { peers, cells, storm: self.storm.is_some(), crowd, news: survey.news.clone() }
        });
    }
}
