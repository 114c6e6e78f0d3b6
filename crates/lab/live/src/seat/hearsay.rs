//! Who coordinates a player's cell, by their own peer's word.
//!
//! The judge of one machine does not see elections on another, and somebody must begin to probe when a coordinator
//! there falls silent. A wrong word can only make a failover look slower than it was.

use api::{Reply, Request, Tag};
use stage::Sight;
use wire::{Epoch, PeerId, PlayerId};

/// No player's own tags get this far.
const TAG: Tag = Tag::MAX;

#[derive(Debug, Default)]
pub struct Hearsay {
    epoch: Epoch,
    coordinator: Option<PeerId>,
}

impl Hearsay {
    /// Whether this answers a request of [`hear`](Self::hear)'s, and so is nothing to the player or the judge.
    pub fn asked_for(reply: &Reply) -> bool {
        matches!(reply, Reply::Look { tag: TAG, .. } | Reply::Error { tag: Some(TAG), .. })
    }

    /// Asks again after an election, if this player might be the one to probe.
    pub fn hear(&mut self, me: PlayerId, sight: Option<&Sight>, reply: &Reply) -> Option<Request> {
        match reply {
            Reply::View { scene } | Reply::Look { scene, .. } => {
                *self = Self { epoch: scene.epoch, coordinator: scene.coordinator };
                None
            }
            Reply::Events { epoch, .. } if *epoch != self.epoch && players(sight?).take(2).any(|first| first == me) => {
                *self = Self { epoch: *epoch, coordinator: None };
                Some(Request::Look { tag: TAG })
            }
            _ => None,
        }
    }

    /// Every machine sees the same view, so they agree that the prober is the first other player in it.
    pub fn should_probe(&self, me: PlayerId, sight: &Sight, silent: PeerId) -> bool {
        self.coordinator == Some(silent) && players(sight).find(|player| *player != silent) == Some(me)
    }
}

fn players(sight: &Sight) -> impl Iterator<Item = PlayerId> {
    sight.view.avatars.iter().flatten().map(|figure| figure.player)
}
