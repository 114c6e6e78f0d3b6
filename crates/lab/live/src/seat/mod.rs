//! One peer as the lab holds it: a computer, the player at it, and what is seen of both.

mod browser;
mod desk;
mod hearsay;
mod output;
mod shelves;

use std::collections::{BTreeMap, BTreeSet};
use std::io::PipeReader;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use browser::Browser;
pub use desk::Desk;
use judge::{Life, Spent, Transcript, Usage};
pub use output::PeerLog;
use parking_lot::{Mutex, RwLock};
use shelves::{Change, Shelves};
use stage::scenario::DiskFate;
use stage::{Conditions, PeerNo, Population};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use wire::{CellId, DoorUrl, Invite, Rng, Time, World};

use crate::Clock;
use crate::machine::{Computer, Places, Signal, Syncs, load};
use crate::net::{Network, Plan, Streams};

/// What all the seats of one machine share.
pub struct Venue {
    pub population: Population,
    pub clock: Clock,
    pub network: Network,
    pub runtime: Handle,
    pub binary: PathBuf,
    pub next_binary: PathBuf,
    /// The peers that run that one from their next start on.
    pub upgraded: RwLock<BTreeSet<PeerNo>>,
    pub log: PeerLog,
    pub transcript: Option<Transcript>,
    /// The peers of this machine that are here or may come back.
    pub seats: RwLock<BTreeMap<PeerNo, Arc<Seat>>>,
}

impl Venue {
    pub fn seat(&self, peer: PeerNo) -> Option<Arc<Seat>> {
        self.seats.read().get(&peer).cloned()
    }

    pub fn all_seats(&self) -> Vec<Arc<Seat>> {
        self.seats.read().values().cloned().collect()
    }

    /// Those whose peers run, and so can be asked something.
    pub fn running_peers(&self) -> Vec<Arc<Seat>> {
        let mut seats = self.all_seats();
        seats.retain(|seat| seat.is_running() && seat.browser.is_none());
        seats
    }

    /// Reads every disk before it records any, and records older configurations and new replicas first. A recruit can be admitted and
    /// promoted between two surveys, and would pass for a voter without a replica until its own disk's turn had come.
    pub fn survey(&self) -> Result<()> {
        let (seats, mut changes, mut locks) = (self.all_seats(), Vec::new(), Vec::new());
        for seat in &seats {
            let mut shelves = seat.shelves.lock();
            let found = shelves.as_mut().map_or(Ok(Vec::new()), |shelves| seat.read(shelves))?;
            // Nothing later may be recorded of this disk meanwhile.
            locks.extend((!found.is_empty()).then_some(shelves));
            changes.extend(found.into_iter().map(|change| (seat, change)));
        }
        changes.sort_by_key(|(_, change)| match change {
            Change::Gained(replica) => (replica.group.index.0, false),
            Change::Holds(replica) => (replica.group.index.0, true),
            Change::Dropped(_) => (u64::MAX, true),
        });
        for (seat, change) in changes {
            seat.record(change);
            // The judge has only the times to order two peers' facts by.
            let recorded = self.clock.now();
            while self.clock.now() == recorded {}
        }
        Ok(())
    }
}

pub struct Seat {
    pub no: PeerNo,
    pub places: Places,
    pub desk: Arc<Desk>,
    timekeeper: AbortHandle,
    process: Mutex<Process>,
    /// A visitor has this in the place of a process.
    browser: Option<Mutex<Browser>>,
    /// In a world with doors.
    streams: Option<Streams>,
    shelves: Mutex<Option<Shelves>>,
    /// When its wake-ups were last counted, and how many its process had then had.
    woken: Mutex<(Time, u64)>,
}

struct Process {
    computer: Computer,
    /// What was last done to it.
    life: Life,
    uplink_mbit: f64,
    started: Time,
    /// When its usage was last read, and how long it had then computed and waited for a core.
    metered: (Time, Duration, Duration),
}

impl Seat {
    pub fn new(venue: &Venue, no: PeerNo, computer: Computer) -> Result<Arc<Self>> {
        let (population, places) = (&venue.population, computer.places.clone());
        let desk = Arc::new(Desk::new(venue, no));
        let conditions = Conditions::sound(&population.traits(no));
        venue.network.connect(no, conditions);
        let (uplink_mbit, metered) = (conditions.uplink_mbit, Default::default());
        let (has_doors, is_visitor) = (population.doors().next().is_some(), population.is_visitor(no));
        Ok(Arc::new(Self {
            no,
            browser: is_visitor.then(Mutex::default),
            streams: has_doors.then(|| venue.network.open_streams(no, &venue.runtime)).transpose()?,
            timekeeper: venue.runtime.spawn(desk.clone().keep_time()).abort_handle(),
            desk,
            process: Mutex::new(Process { computer, life: Life::Stopped, uplink_mbit, started: Time(0), metered }),
            shelves: Mutex::new((!is_visitor).then(|| Shelves::of(&places.folder))),
            places,
            woken: Mutex::default(),
        }))
    }

    pub fn life(&self) -> Life {
        self.process.lock().life
    }

    pub fn is_running(&self) -> bool {
        matches!(self.life(), Life::Started | Life::Resumed)
    }

    pub fn start(&self, venue: &Arc<Venue>, invite: Option<&Invite>) -> Result<()> {
        self.strike(Life::Stopped);
        if let Some(browser) = &self.browser {
            self.process.lock().life = Life::Started;
            self.tell_streams(Life::Started);
            browser.lock().open(venue, self.no, invite, &self.desk);
            return Ok(());
        }
        let command = command(binary(venue, self.no), invite, &venue.population, venue.network.plan(), self.no);
        let output = launch(&mut self.process.lock().computer, command, Stdio::null())?;
        self.welcome(venue, output)
    }

    fn tell_streams(&self, life: Life) {
        if let Some(streams) = &self.streams {
            streams.set_life(life);
        }
    }

    /// The door that a visitor plays through.
    pub fn door(&self) -> Option<DoorUrl> {
        self.browser.as_ref()?.lock().door().filter(|_| self.desk.is_connected())
    }

    /// Begins to watch, and to play at, a process that has just been let go.
    pub fn welcome(&self, venue: &Arc<Venue>, output: PipeReader) -> Result<()> {
        let mut process = self.process.lock();
        let now = venue.clock.now();
        (process.life, process.started, process.metered) = (Life::Started, now, (now, Duration::ZERO, Duration::ZERO));
        *self.woken.lock() = (now, 0);
        self.tell_streams(Life::Started);
        venue.network.take_sent(self.no);
        venue.network.take_household(self.no);
        let run = self.desk.process_started();
        if !venue.population.is_always_on(self.no) {
            self.desk.play(|player, now, _| player.start(now));
            venue.runtime.spawn(self.desk.clone().attend(run, self.places.folder.clone()));
        }
        output::follow(output, self.no, self.desk.clone(), venue)
    }

    /// Signals the process, if there is one. It does not wait, so many can be struck at the same moment.
    pub fn strike(&self, life: Life) {
        let mut process = self.process.lock();
        let signal = match (process.life, life) {
            (Life::Stopped, _) | (_, Life::Started) => return,
            (_, Life::Leaving) => Signal::TERM,
            (_, Life::Stopped) => Signal::KILL,
            (_, Life::Paused) => Signal::STOP,
            (_, Life::Resumed) => Signal::CONT,
        };
        process.life = life;
        // The record must never show a peer as down while it can still act.
        if life == Life::Resumed {
            self.desk.record(|recorder, now| recorder.life(now, life));
        }
        self.tell_streams(life);
        process.computer.signal(signal);
        match life {
            Life::Stopped => self.desk.process_stopped(),
            Life::Leaving | Life::Paused => self.desk.record(|recorder, now| recorder.life(now, life)),
            Life::Started | Life::Resumed => {}
        }
        if let (Some(browser), Life::Leaving | Life::Stopped) = (&self.browser, life) {
            browser.lock().close();
            // A tab closes at once.
            if std::mem::replace(&mut process.life, Life::Stopped) == Life::Leaving {
                self.desk.process_stopped();
            }
        }
    }

    /// Returns when the process is gone, and can write no more.
    pub fn await_end(&self) {
        self.process.lock().computer.kill();
    }

    /// Notices a process that has ended by itself, and says how unless it was asked to and did so in good order.
    pub fn reap(&self) -> Option<ExitStatus> {
        let mut process = self.process.lock();
        let status = process.computer.reap()?;
        let was = std::mem::replace(&mut process.life, Life::Stopped);
        if was != Life::Stopped {
            self.desk.process_stopped();
        }
        // One that is told to leave before it has started simply ends, by the signal or as if by it.
        let is_terminated = status.signal() == Some(libc::SIGTERM) || status.code() == Some(128 + libc::SIGTERM);
        let left = was == Life::Leaving && (status.success() || is_terminated);
        (was != Life::Stopped && !left).then_some(status)
    }

    /// Kills the process, does this to its disk, and records what is left there.
    pub fn crash(&self, fate: DiskFate, rng: &mut Rng) -> Result<()> {
        self.strike(Life::Stopped);
        self.process.lock().computer.kill();
        let Some(shelves) = &mut *self.shelves.lock() else { return Ok(()) };
        self.report(shelves)?;
        self.process.lock().computer.crash(fate, rng).with_context(|| format!("cannot harm {}'s disk", self.no))?;
        if fate != DiskFate::Kept {
            self.desk.record(|recorder, now| recorder.rebooted(now, fate.sets_back()));
            shelves.look_for_damage()?;
            self.report(shelves)?;
        }
        Ok(())
    }

    pub fn set_conditions(&self, network: &Network, conditions: Conditions) {
        let mut process = self.process.lock();
        process.computer.set_conditions(&conditions);
        process.uplink_mbit = conditions.uplink_mbit;
        self.desk.record(|recorder, now| recorder.clock_rate(now, conditions.clock_rate));
        network.connect(self.no, conditions);
    }

    pub fn survey(&self) -> Result<()> {
        self.shelves.lock().as_mut().map_or(Ok(()), |shelves| self.report(shelves))
    }

    pub fn occupied_cells(&self, world: &World) -> Vec<CellId> {
        self.shelves.lock().as_ref().map(|shelves| shelves.occupied(world)).unwrap_or_default()
    }

    fn report(&self, shelves: &mut Shelves) -> Result<()> {
        self.read(shelves).map(|changes| changes.into_iter().for_each(|change| self.record(change)))
    }

    fn read(&self, shelves: &mut Shelves) -> Result<Vec<Change>> {
        shelves.survey().with_context(|| format!("cannot read {}'s folder", self.no))
    }

    fn record(&self, change: Change) {
        self.desk.record(|recorder, now| match change {
            Change::Gained(replica) | Change::Holds(replica) => recorder.replica(now, replica),
            Change::Dropped(cell) => recorder.replica_gone(now, cell),
        });
    }

    /// Records what the peer has used since this was last done, unless it has run for less than `least`.
    pub fn meter(&self, venue: &Venue, least: Duration) -> Option<Spent> {
        let mut process = self.process.lock();
        let (now, (since, cpu_before, queued_before)) = (venue.clock.now(), process.metered);
        let pid = process.computer.pid().filter(|_| process.life != Life::Stopped)?;
        let (sent, cpu) = (venue.network.take_sent(self.no), load::cpu_time(pid));
        let household = venue.network.take_household(self.no);
        let queued = load::time_awaiting_processor(pid).unwrap_or(queued_before);
        let syncing = process.computer.take_sync_time();
        process.metered = (now, cpu.unwrap_or(cpu_before), queued);
        if now - process.started < least {
            return None;
        }
        let usage = Usage {
            span: now - since,
            bytes: sent.bytes,
            packets: sent.packets,
            uplink_mbit: process.uplink_mbit,
            cpu: cpu.map(|cpu| cpu.saturating_sub(cpu_before)),
            memory_mb: load::memory_bytes(pid).map(|bytes| bytes as f64 / 1e6),
            stock: None,
            household,
        };
        let spent = Spent {
            running: usage.span.as_secs_f64(),
            computing: usage.cpu.unwrap_or_default().as_secs_f64(),
            awaiting_processor: queued.saturating_sub(queued_before).as_secs_f64(),
            syncing: syncing.as_secs_f64(),
            sending: sent.bytes as f64 * 8e-6 / process.uplink_mbit,
        };
        self.desk.record(|recorder, now| recorder.usage(now, usage));
        Some(spent)
    }

    /// Removes the files of a peer that has left for good.
    pub fn clear_away(&self) -> std::io::Result<()> {
        self.process.lock().computer.kill();
        // A folder that is being removed is not news.
        self.shelves.lock().take();
        self.places.remove()
    }

    /// How often the running process has woken since this was last asked, and in how long.
    pub fn take_wakeups(&self, now: Time) -> Option<(u64, Duration)> {
        let count = load::wakeups(self.process.lock().computer.pid()?)?;
        let (since, before) = std::mem::replace(&mut *self.woken.lock(), (now, count));
        Some((count.saturating_sub(before), now - since))
    }

    pub fn count_syncs(&self, total: &mut Syncs) {
        self.process.lock().computer.count_syncs(total);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.timekeeper.abort();
    }
}

fn binary(venue: &Venue, peer: PeerNo) -> &Path {
    if venue.upgraded.read().contains(&peer) { &venue.next_binary } else { &venue.binary }
}

/// All of a peer's command but where its files are.
pub fn command(binary: &Path, invite: Option<&Invite>, population: &Population, plan: &Plan, peer: PeerNo) -> Command {
    let mut command = Command::new(binary);
    match invite {
        Some(invite) => command.arg("join").arg(invite.to_string()),
        None => command.arg("run"),
    };
    command.args(["--dht", "off", "--lan", "off", "--map-port", "never"]);
    command.args(population.is_always_on(peer).then_some("--always-on"));
    if population.is_door(peer) {
        command.args(["--door", &population.door_url(peer).to_string(), "--door-listen", &plan.door(peer).to_string()]);
        command.args(["--door-visitors", &stage::VISITORS_A_DOOR.to_string()]);
        // It would start one for each core of the real machine.
        command.env("TOKIO_WORKER_THREADS", "2");
    }
    command.env("HTTP_PROXY", format!("http://{}", plan.proxy(peer))).env_remove("NO_PROXY").env_remove("no_proxy");
    command
}

/// Starts `driftmoor` on a computer whose folder is ready, and returns its log. It waits for the end of
/// `gate` before it begins.
pub fn launch(computer: &mut Computer, mut command: Command, gate: Stdio) -> Result<PipeReader> {
    let ((output, input), binary) = (std::io::pipe()?, PathBuf::from(command.get_program()));
    let Places { folder, marks, .. } = &computer.places;
    command.args(["--log-format", "json", "--dir"]).arg(folder).arg("--marks").arg(marks);
    // In a scenario nothing outside the folder outlives a reboot, so the counter goes with the mark.
    command.arg("--state").arg(marks);
    command.stdin(gate).stdout(Stdio::null()).stderr(input);
    computer.start(command).with_context(|| format!("cannot start {}", binary.display()))?;
    Ok(output)
}
