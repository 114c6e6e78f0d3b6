//! The players, and the three things that are measured. Each is defined as in `docs/SCENARIOS.md`.
//!
//! An action is one put to the player's own key, and a player sees the cell by watching every key. The value says when
//! the action fell due, so a watcher can time an event by itself.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use live::{Clock, Processors};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stage::{PeerNo, Population, dice};
use tokio::time::{sleep_until, timeout, timeout_at};
use wire::Time;

use super::cluster::Cluster;
use super::grpc::{Answers, Client, WatchResponse};
use super::net::Network;
use super::{Layout, Task, players};
use crate::results::{Figures, median};

/// With its key of two bytes, an event has the nine that Driftmoor's average (`journal/crowds.md`).
const VALUE_BYTES: usize = 7;
/// For TCP to open its windows. The scenario's longer warm-up is for Driftmoor to find what the layout tells etcd.
const WARMUP: Duration = Duration::from_secs(3);
/// As often as the lab's players probe a cell that has lost its coordinator.
const PROBE_EVERY: Duration = Duration::from_millis(250);
/// A failover that takes longer counts as infinitely slow.
const LONGEST_FAILOVER: Duration = Duration::from_secs(20);
const CONNECTING_TIME: Duration = Duration::from_secs(60);
const PLAYERS_THREADS: usize = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Watchers {
    All,
    /// Only as many as the members' uplinks have room for.
    Few,
}

pub fn run(population: &Population, layout: &Layout, task: Task) -> Result<Figures> {
    let network = Network::start(population)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(PLAYERS_THREADS).enable_all().build()?;
    runtime.block_on(async {
        let cluster = Cluster::start(population, layout, &network).await?;
        let mut run = Run { population, layout, clock: network.clock(), network, cluster };
        match task {
            Task::Seen(watchers) => run.seen(watchers).await,
            Task::Failover => run.failover().await,
            Task::Idle => run.idle().await,
        }
    })
}

struct Run<'a> {
    population: &'a Population,
    layout: &'a Layout,
    clock: Clock,
    network: Arc<Network>,
    cluster: Cluster,
}

impl Run<'_> {
    async fn seen(&self, watchers: Watchers) -> Result<Figures> {
        let scenario = self.population.scenario();
        let watching = match watchers {
            Watchers::All => self.layout.watches.len(),
            Watchers::Few => self.layout.watches.len().min(self.layout.room),
        };
        let writers = self.connect(players(self.population).map(|_| self.layout.leader())).await?;
        let readers = self.connect(self.layout.watches[..watching].iter().copied()).await?;
        let streams = gather(readers.into_iter().map(|reader| async move { reader.watch().await })).await?;

        let (start, term) = (self.clock.now(), self.cluster.term().await?);
        let timed = start + WARMUP..start + WARMUP + scenario.duration.0;
        let end = timed.end + scenario.settle.0;
        let actions = self.act(&writers, start..timed.end);
        let watch = |stream| tokio::spawn(watch(stream, self.clock, timed.clone(), end));
        let watches: Vec<_> = streams.into_iter().map(watch).collect();
        let before = self.begin_timing(timed.start).await;
        let mut figures = self.end_timing(timed.end, before).await?;
        let share = |home: &PeerNo| {
            let mbit = self.network.take_sent(*home).bytes as f64 * 8e-6 / scenario.duration.0.as_secs_f64();
            mbit / self.population.traits(*home).uplink_mbit
        };
        let shares: Vec<_> = self.layout.members.iter().map(share).collect();
        figures.set("uplink_share.leader", shares[0]);
        figures.set("uplink_share.max", shares.into_iter().fold(0.0, f64::max));

        let mut seen = Delays::new();
        for watch in watches {
            seen.0.add(watch.await??.0)?;
        }
        let (mut acks, mut count) = (Delays::new(), 0);
        for action in actions.lock().iter().filter(|action| timed.contains(&action.due)) {
            count += 1;
            action.saved.into_iter().for_each(|at| acks.add(at - action.due));
        }
        // Every action has the same watchers, so to weigh all sightings alike is to weigh all actions alike.
        seen.report("seen_ms", count * watching as u64, &mut figures);
        acks.report("ack_ms", count, &mut figures);
        figures.set("seen_ms.count", count as f64);
        figures.set("watchers", watching as f64);
        figures.set("elections", (self.cluster.term().await? - term) as f64);
        Ok(figures)
    }

    /// Players write by way of their nearest follower, which passes a put to whoever leads. So they lose no time in
    /// noticing that the leader is dead, as Driftmoor's peers must.
    async fn failover(&mut self) -> Result<Figures> {
        let (population, leader) = (self.population, self.layout.leader());
        let writers = players(population).map(|player| self.layout.nearest_follower(population, player));
        let mut writers = self.connect(writers).await?;
        let actions = self.act(&writers, self.clock.now()..self.clock.now() + WARMUP + LONGEST_FAILOVER);
        let before = self.begin_timing(self.clock.now() + WARMUP).await;

        self.network.silence(leader);
        let died = self.clock.now();
        self.cluster.members[0].kill()?;
        let prober = PeerNo(u32::from(leader == PeerNo(0)));
        let (writer, mut probe_at) = (writers.swap_remove(prober.index()), died);
        let mut failover_ms = f64::INFINITY;
        while failover_ms.is_infinite() && probe_at < died + LONGEST_FAILOVER {
            put(&writer, prober, probe_at, self.clock, &actions);
            probe_at += PROBE_EVERY;
            sleep_until(self.clock.instant(probe_at).into()).await;
            let actions = actions.lock();
            // The leader's own player died with it.
            let since = actions.iter().filter(|action| action.due >= died && action.player != leader);
            let first = since.filter_map(|action| action.saved).min();
            failover_ms = first.map_or(f64::INFINITY, |at| 1e3 * (at - died).as_secs_f64());
        }
        let mut figures = self.end_timing(probe_at, before).await?;
        figures.set("failover_ms.max", failover_ms);
        Ok(figures)
    }

    async fn idle(&self) -> Result<Figures> {
        let (members, span) = (&self.cluster.members, self.population.scenario().duration.0);
        let cpu_times = || members.iter().map(|member| member.cpu_time()).collect::<Result<Vec<_>>>();
        let before = self.begin_timing(self.clock.now() + WARMUP).await;
        let cpu_before = cpu_times()?;
        let mut figures = self.end_timing(self.clock.now() + span, before).await?;
        let cpu =
            cpu_times()?.into_iter().zip(cpu_before).map(|(now, then)| 100.0 * (now - then).div_duration_f64(span));
        let packets = members.iter().map(|member| self.network.take_sent(member.home).packets as f64);
        let costs: [(_, Vec<_>); 3] = [
            ("cpu_percent", cpu.collect()),
            ("packets_per_s", packets.map(|packets| packets / span.as_secs_f64()).collect()),
            ("memory_mb", members.iter().map(|member| member.memory_mb()).collect::<Result<_>>()?),
        ];
        for (cost, each) in costs {
            let most = each.iter().copied().fold(0.0, f64::max);
            figures.set_idle_cost(cost, median(&each).unwrap_or(f64::NAN), most, 1.0);
        }
        Ok(figures)
    }

    /// Connects the first player to the first of these members, and so on. Each has been answered once when it returns.
    async fn connect(&self, members: impl Iterator<Item = PeerNo>) -> Result<Vec<Client>> {
        let connect = |(player, member)| async move {
            let client = Client::connect(player, member).await?;
            client.status().await?;
            Ok(client)
        };
        gather(players(self.population).zip(members).map(connect)).await
    }

    /// Has every player act at random during this span, never waiting for an answer.
    fn act(&self, writers: &[Client], span: Range<Time>) -> Actions {
        let (actions, clock) = (Actions::default(), self.clock);
        let rate = self.population.scenario().players.actions_per_s;
        for (player, writer) in players(self.population).zip(writers.iter().cloned()) {
            let (mut rng, mut due, actions) = (self.population.rng("puts", player), span.start, actions.clone());
            tokio::spawn(async move {
                loop {
                    due += dice::seconds(dice::exponential(&mut rng) / rate);
                    if due >= span.end {
                        return;
                    }
                    sleep_until(clock.instant(due).into()).await;
                    put(&writer, player, due, clock, &actions);
                }
            });
        }
        actions
    }

    async fn begin_timing(&self, at: Time) -> Processors {
        sleep_until(self.clock.instant(at).into()).await;
        self.network.take_late_ms();
        for home in &self.layout.members {
            self.network.take_sent(*home);
        }
        Processors::read()
    }

    /// Says how well the machine kept up.
    async fn end_timing(&self, at: Time, before: Processors) -> Result<Figures> {
        sleep_until(self.clock.instant(at).into()).await;
        let mut figures = Figures::default();
        figures.set("machine_busy", Processors::read().busy_since(before));
        figures.set("link_late_ms_p99", self.network.take_late_ms());
        figures.set("link_packets_dropped_by_machine", self.network.dropped_by_machine()? as f64);
        Ok(figures)
    }
}

type Actions = Arc<Mutex<Vec<Action>>>;

struct Action {
    player: PeerNo,
    due: Time,
    saved: Option<Time>,
}

fn put(writer: &Client, player: PeerNo, due: Time, clock: Clock, actions: &Actions) {
    let (writer, actions) = (writer.clone(), actions.clone());
    tokio::spawn(async move {
        let index = {
            let mut actions = actions.lock();
            actions.push(Action { player, due, saved: None });
            actions.len() - 1
        };
        let (key, value) = ((player.0 as u16).to_be_bytes(), due.0.to_le_bytes());
        if writer.put(key.into(), value[..VALUE_BYTES].into()).await.is_ok() {
            actions.lock()[index].saved = Some(clock.now());
        }
    });
}

/// Times the events of the actions that fell due while `timed`, as far as they have come by the `end`.
async fn watch(mut stream: Answers, clock: Clock, timed: Range<Time>, end: Time) -> Result<Delays> {
    let (mut seen, mut revision) = (Delays::new(), None);
    while let Ok(answer) = timeout_at(clock.instant(end).into(), stream.next::<WatchResponse>()).await {
        let now = clock.now();
        if now > end {
            break;
        }
        for event in answer.context("a watch broke")?.events {
            let last = revision.replace(event.kv.mod_revision);
            ensure!(last.is_none_or(|last| last + 1 == event.kv.mod_revision), "a watch skipped or repeated an event");
            let due = Time(event.kv.value.iter().rev().fold(0, |sum, byte| sum << 8 | u64::from(*byte)));
            if timed.contains(&due) {
                seen.add(now - due);
            }
        }
    }
    Ok(seen)
}

/// Does all at once, and returns their results in order.
async fn gather<T: Send + 'static>(
    all: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let tasks: Vec<_> = all.map(|one| tokio::spawn(timeout(CONNECTING_TIME, one))).collect();
    let mut results = Vec::new();
    for task in tasks {
        results.push(task.await?.context("a player could not connect")??);
    }
    Ok(results)
}

/// In microseconds, to within a part in a thousand.
struct Delays(Histogram<u64>);

impl Delays {
    fn new() -> Self {
        Self(Histogram::new_with_max(3_600_000_000, 3).expect("the bounds are sound"))
    }

    fn add(&mut self, delay: Duration) {
        self.0.saturating_record(delay.as_micros() as u64);
    }

    /// Those of the `expected` that never came count as infinitely slow.
    fn report(&self, name: &str, expected: u64, figures: &mut Figures) {
        for (label, percent) in [("p50", 50), ("p99", 99)] {
            let (rank, mut below) = ((expected * percent).div_ceil(100), 0);
            let reached = self.0.iter_recorded().find(|bucket| {
                below += bucket.count_at_value();
                below >= rank
            });
            let ms = reached.map_or(f64::INFINITY, |bucket| bucket.value_iterated_to() as f64 / 1e3);
            figures.set(&format!("{name}.{label}"), ms);
        }
        figures.set(&format!("{name}.share_missing"), 1.0 - self.0.len() as f64 / expected as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_missing_in_a_hundred_spares_p99_and_two_do_not() {
        let percentiles = |came| {
            let (mut delays, mut figures) = (Delays::new(), Figures::default());
            (1..=came).for_each(|ms| delays.add(Duration::from_millis(ms)));
            delays.report("seen", 100, &mut figures);
            ["seen.p50", "seen.p99"].map(|name| figures.get(name).unwrap().round())
        };
        assert_eq!([percentiles(99), percentiles(98)], [[50.0, 99.0], [50.0, f64::INFINITY]]);
    }
}
