//! A scenario's `backup`: the real command, beside the peer that is there for it. It is run until it has saved one.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use stage::{PeerNo, judging};
use store::{Archive, Dated};

use super::Conductor;

pub(super) struct BackingUp {
    pub peer: PeerNo,
    /// What the archive had when it was called for.
    earlier: Vec<PathBuf>,
    command: Option<Child>,
}

impl BackingUp {
    pub fn kill(&mut self) {
        if let Some(mut command) = self.command.take() {
            let _ = command.kill().and_then(|()| command.wait());
        }
    }
}

impl Drop for BackingUp {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Conductor<'_> {
    fn archive(&self) -> PathBuf {
        self.scratch.disk.join("backups")
    }

    /// Unless one is under way.
    pub(super) fn back_up(&mut self, peer: PeerNo) -> Result<()> {
        let earlier = Archive::list(&self.archive());
        self.backing_up.get_or_insert(BackingUp { peer, earlier, command: None });
        self.tend_backup()
    }

    pub(super) fn tend_backup(&mut self) -> Result<()> {
        let (archive, venue) = (self.archive(), self.venue);
        let Some(job) = &mut self.backing_up else { return Ok(()) };
        if let Some(command) = job.command.take_if(|it| !matches!(it.try_wait(), Ok(None))) {
            let output = command.wait_with_output()?;
            let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
            said.lines().for_each(|line| venue.log.write(venue.clock.now(), job.peer, line));
        }
        if job.command.is_some() {
            return Ok(());
        }
        if let Some(saved) = Archive::list(&archive).into_iter().find(|it| !job.earlier.contains(it)) {
            let (now, dated) = (venue.clock.now(), Dated::open(&saved, &next::Next)?);
            let (manifest, has_chunk) = (&dated.manifest, |it: wire::ChunkRef| dated.chunk(it.hash).is_some());
            let sizes = (manifest.bytes, manifest.fetched);
            self.judge
                .observe(now, judging::backed_up(&venue.population, &manifest.collection, &dated, has_chunk, sizes));
            self.backing_up = None;
        } else if let Some(seat) = venue.seat(job.peer).filter(|seat| seat.is_running()) {
            let mut command = Command::new(&venue.binary);
            command.args(["backup", "--keep", "1", "--dir"]).arg(&seat.places.folder).arg(archive);
            job.command = Some(command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?);
        }
        Ok(())
    }
}
