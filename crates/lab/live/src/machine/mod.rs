//! The players' computers: for each a data folder, a process, and a disk and clocks that the lab can bend.
//!
//! Faults are real where they can be: signals, and folders that are emptied, swapped or damaged. What would need root
//! or a real power cut is done by a small library that each process loads before the C library (`shim.c`).

mod dials;
mod harm;
pub mod load;
mod scratch;
#[cfg(test)]
mod tests;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;
use std::{fs, io};

use dials::Dials;
pub use dials::Syncs;
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
pub use scratch::Scratch;
use stage::scenario::DiskFate;
use stage::{Conditions, PeerNo};
use wire::Rng;

/// Where one peer's things are.
#[derive(Clone, Debug)]
pub struct Places {
    pub folder: PathBuf,
    /// Its memory-backed storage, which a reboot empties.
    pub marks: PathBuf,
    /// The folder as it first was, if the scenario may bring that back.
    backup: PathBuf,
    dials: PathBuf,
    shim: PathBuf,
}

impl Places {
    pub fn of(scratch: &Scratch, peer: PeerNo) -> Self {
        let (folder, marks) = (scratch.disk.join(peer.to_string()), scratch.memory.join(peer.to_string()));
        let (backup, dials) = (folder.with_extension("old"), marks.with_extension("dials"));
        Self { folder, marks, backup, dials, shim: scratch.shim() }
    }

    /// Keeps a copy of the folder as it is now, for [`DiskFate::Old`].
    pub fn back_up(&self) -> io::Result<()> {
        harm::copy(&self.folder, &self.backup)
    }

    /// Makes a new folder outlast a real power cut, as the peer would if it had written it.
    pub fn sync(&self) -> io::Result<()> {
        let folders = self.folder.ancestors().take(2).map(PathBuf::from);
        harm::files(&self.folder)?.into_iter().chain(folders).try_for_each(|path| fs::File::open(path)?.sync_all())
    }

    pub fn remove(&self) -> io::Result<()> {
        [&self.folder, &self.backup, &self.marks].into_iter().try_for_each(|path| harm::remove(path))?;
        if self.dials.exists() { fs::remove_file(&self.dials) } else { Ok(()) }
    }
}

/// One player's computer. Its process is killed when it is dropped.
pub struct Computer {
    pub places: Places,
    dials: Dials,
    process: Option<Child>,
}

impl Computer {
    pub fn new(places: Places, conditions: &Conditions) -> io::Result<Self> {
        let computer = Self { dials: Dials::create(&places.dials)?, places, process: None };
        computer.set_conditions(conditions);
        Ok(computer)
    }

    pub fn set_conditions(&self, conditions: &Conditions) {
        self.dials.set_sync_time(conditions.fsync);
        self.dials.set_cores(conditions.cores);
        self.dials.set_disk_full(conditions.disk_full);
        self.dials.set_clock(conditions.clock_offset.micros, conditions.clock_rate);
    }

    /// The program begins when its standard input ends, and is killed when the calling *thread* does.
    pub fn start(&mut self, mut command: Command) -> io::Result<&mut Child> {
        self.kill();
        // In a group of its own, Ctrl-C does not reach it.
        command.process_group(0).env("LD_PRELOAD", &self.places.shim);
        command.env("DRIFTMOOR_LAB_DIALS", &self.places.dials).env("DRIFTMOOR_LAB_FOLDER", &self.places.folder);
        command.env("DRIFTMOOR_LAB_PID", std::process::id().to_string());
        Ok(self.process.insert(command.spawn()?))
    }

    pub fn has_loaded_shim(&self) -> bool {
        self.dials.is_loaded()
    }

    /// It cannot have been given to another process, since this one has not been waited for.
    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(Child::id)
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(process) = &self.process {
            let _ = kill_process(Pid::from_child(process), signal);
        }
    }

    /// Says once how the process ended, if it has by itself.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        self.process = None;
        Some(status)
    }

    /// Returns when the process is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        self.process.take().map(|mut process| process.wait());
    }

    /// Kills the process and does this to the disk.
    pub fn crash(&mut self, fate: DiskFate, rng: &mut Rng) -> io::Result<()> {
        self.kill();
        if fate == DiskFate::Kept {
            return Ok(());
        }
        let (folder, unsynced): (&Path, _) = (&self.places.folder, self.dials.take_unsynced());
        harm::remove(&self.places.marks)?;
        match fate {
            DiskFate::Kept => Ok(()),
            DiskFate::UnsyncedLost => harm::lose_unsynced(folder, &unsynced, rng),
            DiskFate::Empty => harm::empty(folder),
            DiskFate::Old => harm::copy(&self.places.backup, folder),
            DiskFate::Corrupt => harm::corrupt(folder, rng),
        }
    }

    /// How long syncs have taken since this was last asked.
    pub fn take_sync_time(&self) -> Duration {
        self.dials.take_sync_time()
    }

    /// Adds the syncs since this was last called.
    pub fn count_syncs(&self, total: &mut Syncs) {
        self.dials.count_syncs(total);
    }
}

impl Drop for Computer {
    fn drop(&mut self) {
        self.kill();
    }
}
