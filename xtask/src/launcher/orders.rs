//! The atlas's buttons.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;
use tokio::time::Instant;
use ts_rs::TS;
use wire::PeerId;

use super::survey::{self, PeerState};
use super::{Launcher, MAX_PEERS, VISITOR, bots};

/// The visitor needs a peer in order to see anything, so that one never stays dead.
const VISITOR_BACK_AFTER: Duration = Duration::from_secs(3);
/// A storm kills a peer this often, for between these many seconds: about a fifth of a small world at any time.
const STRIKE_EVERY: Duration = Duration::from_secs(3);
const STRUCK_FOR_S: std::ops::Range<u64> = 5..15;
/// Peers that each summons adds.
const CROWD: usize = 20;

/// "The cell" is the one that the visitor is in.
#[derive(Clone, Copy, Debug, Deserialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    KillCoordinator,
    KillMajority,
    /// Leaves the visitor with half of the peers, and a minority of the cell's voters.
    Split,
    Storm,
    Crowd,
    Heal,
}

impl Launcher {
    /// Says what was done.
    pub(super) async fn obey(&mut self, order: Order) -> Result<String> {
        Ok(match order {
            Order::KillCoordinator => match self.group().await.0 {
                Some(VISITOR) => {
                    self.processes.kill(VISITOR).await;
                    self.revivals.insert(VISITOR, Instant::now() + VISITOR_BACK_AFTER);
                    "Killed the coordinator, which was your own peer. It starts again in a moment.".into()
                }
                Some(peer) => {
                    self.processes.kill(peer).await;
                    format!("Killed the coordinator, {}.", bots::name(peer))
                }
                None => "This cell has no living coordinator just now.".into(),
            },
            Order::KillMajority => {
                let victims = self.majority().await;
                self.processes.kill_together(victims.iter().copied()).await;
                self.revivals.retain(|peer, _| !victims.contains(peer));
                format!("Killed {} of this cell's voters. It will refuse actions until you heal it.", victims.len())
            }
            Order::Split => {
                let (mut far, voters) = (self.majority().await, self.group().await.1);
                let others = (1..self.clients.len()).filter(|peer| !voters.contains(peer));
                far.extend(others.take((self.clients.len() / 2).saturating_sub(far.len())));
                let news = format!("Cut you off from {} peers, and most of this cell's voters with them.", far.len());
                self.switchboard.cut_off.send_replace(far);
                news
            }
            Order::Storm => {
                self.storm = Some(Instant::now());
                format!("A storm kills a peer every {} seconds. Each comes back by itself.", STRIKE_EVERY.as_secs())
            }
            Order::Crowd => {
                self.wanted = MAX_PEERS.min(self.wanted + CROWD);
                self.summoned.send_replace(true);
                format!("Summoned everybody to your island, and grew the world to {} peers.", self.wanted)
            }
            Order::Heal => {
                self.storm = None;
                self.summoned.send_replace(false);
                self.switchboard.cut_off.send_replace(BTreeSet::new());
                self.revivals.extend((0..self.clients.len()).map(|peer| (peer, Instant::now())));
                self.do_what_is_due().await?;
                "Restarted every peer that was dead, and joined the network up.".into()
            }
        })
    }

    pub(super) async fn do_what_is_due(&mut self) -> Result<()> {
        let now = Instant::now();
        if self.storm.is_some_and(|strike| strike <= now) {
            self.storm = Some(now + STRIKE_EVERY);
            let running: Vec<_> = (1..self.clients.len()).filter(|peer| self.processes.is_running(*peer)).collect();
            if let Some(peer) = self.rng.choice(running) {
                self.processes.kill(peer).await;
                self.revivals.insert(peer, now + Duration::from_secs(self.rng.u64(STRUCK_FOR_S)));
            }
        }
        for (peer, _) in self.revivals.extract_if(.., |_, at| *at <= now) {
            if !self.processes.is_running(peer) {
                self.processes.start(peer, &["run"]).await?;
            }
        }
        if self.clients.len() < self.wanted {
            self.welcome().await?;
        }
        Ok(())
    }

    /// The cell's coordinator, if it is alive, and its voters.
    async fn group(&mut self) -> (Option<usize>, Vec<usize>) {
        self.ask_peers().await;
        let here = self.statuses.get(&VISITOR).and_then(|status| status.cell);
        let cell = survey::cells(self.statuses.values()).into_iter().find(|cell| Some(cell.cell) == here);
        let Some(cell) = cell else { return (None, Vec::new()) };
        let number = |id: PeerId| self.clients.iter().position(|client| client.player() == id);
        let (coordinator, voters) = (cell.coordinator.and_then(number), cell.voters.into_iter().filter_map(number));
        let voters = voters.collect();
        (coordinator.filter(|peer| self.state(*peer) != PeerState::Killed), voters)
    }

    /// More than half of the cell's voters, without the visitor.
    async fn majority(&mut self) -> BTreeSet<usize> {
        let voters = self.group().await.1;
        voters.iter().copied().filter(|peer| *peer != VISITOR).take(voters.len() / 2 + 1).collect()
    }
}
