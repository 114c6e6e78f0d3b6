//! A hash of all of a cell's events, by which voters and watchers compare what the log has come to.
//!
//! Each event is hashed with the digest before it. So whoever agrees with a watcher at one version bears out all the events that
//! the watcher has had up to there. It is part of the state, so a voter has it after any restart or snapshot.

use protocol::Committed;
use serde::{Deserialize, Serialize};
use wire::{Hash, Version};

use super::State;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EventDigest([u8; 16]);

/// How far a cell's events have got, and what they were.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Events {
    pub version: Version,
    pub digest: EventDigest,
}

impl EventDigest {
    pub fn followed_by(self, Committed { version, tick, action, event }: &Committed) -> Self {
        Self(*Hash::of_both(&(self, version, tick, action), event).0.first_chunk().expect("32 bytes hold 16"))
    }
}

impl State {
    pub fn events(&self) -> Events {
        Events { version: self.version, digest: self.additions.event_digest.unwrap_or_default() }
    }

    /// It does from the first entry with [`Command::DigestEvents`](super::Command::DigestEvents).
    pub fn digests_events(&self) -> bool {
        self.additions.event_digest.is_some()
    }
}
