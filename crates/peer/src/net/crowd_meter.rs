//! What a crowd costs its coordinator in sessions and handshakes.

use std::time::Duration;

use wire::{CellId, Time};

use crate::Note;

/// Travellers go on calling a coordinator for a while after it has handed over.
const AFTERMATH: Duration = Duration::from_secs(30);
/// A crowd's coordinator says so more often than this.
const LATELY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct CrowdMeter {
    /// The last crowd that this peer coordinated, and until when.
    crowd: Option<(CellId, Time)>,
    handshakes: u64,
}

impl CrowdMeter {
    pub fn coordinates(&mut self, now: Time, cell: CellId) {
        self.crowd = Some((cell, now));
    }

    pub fn is_coordinating(&self, now: Time) -> bool {
        self.crowd.is_some_and(|(_, until)| now < until + LATELY)
    }

    pub fn read(&mut self, now: Time, usage: &link::Usage) -> Option<Note> {
        let before = std::mem::replace(&mut self.handshakes, usage.dials + usage.calls);
        let (cell, _) = self.crowd.filter(|&(_, until)| now < until + AFTERMATH)?;
        Some(Note::HostedCrowd { cell, sessions: usage.sessions as u32, handshakes: (self.handshakes - before) as u32 })
    }
}
