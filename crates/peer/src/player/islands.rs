//! The island for which each action was asked, if it is about an island's own things and names no cell.
//!
//! That is where a client could take the avatar to be when the request first came, whether or not it could be sent then.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use wire::{ActionId, CellId, Version};

use crate::cell::RequestKey;

/// Several times what a session record holds.
const REMEMBERED: usize = 256;
/// No world has this cell. So an action that is meant for it is refused, unless it has an outcome.
const LEFT_BEHIND: CellId = CellId(u32::MAX);

/// A retry without a nonce may come from any sender.
type Name = (ActionId, [u8; 4]);

#[derive(Default)]
pub(super) struct Islands {
    /// `None` until the avatar has been found, or a client has been shown it.
    here: Option<CellId>,
    /// The version of this stay's first session reply.
    since: Option<Version>,
    /// The oldest first.
    asked_for: VecDeque<(Name, CellId)>,
    /// The highest id of any request so far, and what that was when the avatar last moved.
    highest: Option<ActionId>,
    overtaken: Option<ActionId>,
}

/// What a page carries from one connection to the next.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LastIsland {
    here: Option<CellId>,
    overtaken: Option<ActionId>,
}

impl Islands {
    pub fn last(&self) -> LastIsland {
        LastIsland { here: self.here, overtaken: self.overtaken }
    }

    /// The page has sent its earlier doors requests up to `highest`.
    pub fn resume(&mut self, LastIsland { here, overtaken }: LastIsland, highest: ActionId) {
        (self.here, self.overtaken, self.highest) = (here, overtaken, Some(highest));
    }

    /// A client has been shown the avatar in this cell, perhaps before it was found.
    pub fn on_shown(&mut self, cell: CellId) {
        self.here.get_or_insert(cell);
    }

    pub fn on_moved(&mut self, to: CellId) {
        if self.here.is_some_and(|here| here != to) {
            (self.here, self.since, self.overtaken) = (Some(to), None, self.highest);
        }
    }

    pub fn on_landed(&mut self, cell: CellId, version: Version) {
        self.on_moved(cell);
        (self.here, self.since) = (Some(cell), Some(version));
    }

    /// A client is told that a crossing is saved. The player may not have followed yet, or it may be from an earlier stay.
    pub fn on_crossed(&mut self, from: CellId, version: Version, to: CellId) {
        if self.here == Some(from) && self.since.is_some_and(|since| since < version) {
            self.on_moved(to);
        }
    }

    pub fn on_request(&mut self, id: ActionId) {
        self.highest = self.highest.max(Some(id));
    }

    /// The only cell in which a request may be applied, as soon as that is known.
    pub fn bind(&mut self, key: RequestKey, is_retry: bool) -> Option<CellId> {
        let name = (key.id, key.fingerprint.digest);
        match self.asked_for.iter().position(|(it, _)| *it == name) {
            Some(at) if is_retry => return Some(self.asked_for[at].1),
            Some(at) => _ = self.asked_for.remove(at),
            // Its first try has been forgotten, or never came.
            None if is_retry && Some(key.id) <= self.overtaken => return Some(LEFT_BEHIND),
            None => {}
        }
        self.asked_for.push_back((name, self.here?));
        if self.asked_for.len() > REMEMBERED {
            self.asked_for.pop_front();
        }
        self.here
    }
}
