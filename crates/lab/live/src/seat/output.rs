//! What peers print: notes for the judge, and a log for whoever wonders afterwards.

use std::fs::File;
use std::io::{PipeReader, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use peer::Note;
use stage::PeerNo;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::unix::pipe;
use wire::Time;

use super::{Desk, Venue};

/// The log stops here, so that peers that all complain at once cannot fill the disk.
const MAX_LOG_BYTES: usize = 32 << 20;

/// One file for all the peers of a machine, each line with the run's time and the peer's name.
pub struct PeerLog(Mutex<(File, usize)>);

impl PeerLog {
    pub fn open(path: &Path, goes_on: bool) -> Result<Self> {
        let file = if goes_on { File::options().append(true).create(true).open(path) } else { File::create(path) };
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self(Mutex::new((file, 0))))
    }

    pub fn write(&self, now: Time, peer: PeerNo, text: &str) {
        let line = format!("{:9.3} {peer} {text}\n", now.0 as f64 / 1e6);
        let (file, written) = &mut *self.0.lock();
        if *written < MAX_LOG_BYTES {
            *written += line.len();
            let _ = file.write_all(line.as_bytes());
        }
    }
}

/// Reads a process's output until it ends.
pub fn follow(output: PipeReader, peer: PeerNo, desk: Arc<Desk>, venue: &Arc<Venue>) -> Result<()> {
    let _inside = venue.runtime.enter();
    let mut lines = BufReader::new(pipe::Receiver::from_owned_fd(output.into())?).split(b'\n');
    let venue = venue.clone();
    tokio::spawn(async move {
        while let Ok(Some(line)) = lines.next_segment().await {
            let note = serde_json::from_slice::<Note>(&line).ok();
            if let Some(note) = note {
                desk.record(|recorder, now| recorder.note(now, note));
            }
            // Copies are too many to read through.
            if !matches!(note, Some(Note::Copied { .. })) {
                venue.log.write(venue.clock.now(), peer, &String::from_utf8_lossy(&line));
            }
        }
    });
    Ok(())
}
