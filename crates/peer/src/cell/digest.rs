//! A hash of all of a cell's events, by which voters and watchers compare what the log has come to.
//!
//! Each event is hashed with the digest before it. So whoever agrees with a watcher at one version bears out all the events that
//! the watcher has had up to there. It is part of the state, so a voter has it after any restart or snapshot.
//!
//! What a coordinator says beside the events, such as a refusal or a fresh view, has a digest for each entry. That is not stored.

use protocol::Committed;
use serde::{Deserialize, Serialize};
use wire::{Hash, Version, encode};

use super::{Fact, State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EventDigest([u8; 16]);

/// How far a cell's events have got, and what they were.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Events {
    pub version: Version,
    pub digest: EventDigest,
}

/// Of all that a coordinator tells players about one entry, other than its events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AnswerDigest {
    /// Which entry, as [`State::proposals`] counts them.
    pub proposal: u64,
    digest: [u8; 8],
}

impl EventDigest {
    /// Enough to tell two histories apart.
    pub fn brief(self) -> [u8; 4] {
        self.0.as_chunks().0[0]
    }

    pub fn followed_by(self, Committed { version, tick, action, event }: &Committed) -> Self {
        Self(*Hash::of_both(&(self, version, tick, action), event).0.first_chunk().expect("32 bytes hold 16"))
    }
}

impl State {
    pub fn events(&self) -> Events {
        Events { version: self.version, digest: self.additions.event_digest.unwrap_or_default() }
    }

    /// `facts` are those of the entry that has just been applied. `None` if no player waits for an answer from it.
    pub fn digest_answers(&self, facts: &[Fact]) -> Option<AnswerDigest> {
        let (mut outcomes, mut shown) = (Vec::new(), Vec::new());
        for fact in facts {
            match fact {
                Fact::Acted { token, key, outcome: Some(outcome), evident: false, .. } => {
                    outcomes.push((token, key, outcome))
                }
                Fact::SessionOpened { player, .. } => shown.push(player.id),
                Fact::Arrived(player) | Fact::Shown(player) => shown.push(*player),
                _ => {}
            }
        }
        let mut sessions = Vec::new();
        for player in shown {
            if let Some((_, it)) = self.session(player) {
                sessions.push((player, it.login, it.crossings, it.last_action(), self.game.cell().private(player)));
            }
        }
        let view = (!sessions.is_empty()).then(|| (self.events(), self.game.cell().view()));
        if view.is_none() && outcomes.is_empty() {
            return None;
        }
        let digest = *Hash::of(&encode(&(outcomes, sessions, view))).0.first_chunk().expect("32 bytes hold 8");
        Some(AnswerDigest { proposal: self.proposals, digest })
    }

    /// It does from the first entry with [`Command::DigestEvents`](super::Command::DigestEvents).
    pub fn digests_events(&self) -> bool {
        self.additions.event_digest.is_some()
    }
}
